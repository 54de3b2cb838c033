package dev.dunlin.sim.world;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.engine.api.SendWindow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Links between nodes, made on demand, one for each direction. A message is late, out of order, and
 * now and then repeated. While its way is blocked it waits, as in TCP. When a connection breaks,
 * its link makes another and sends again, by the {@link SendWindow} of real links. A message is
 * lost only if its link gives up, and then its sender is told, though not at once.
 */
public final class Network {
  private static final Delay NOTICE = new Delay(5_000, 8, 300_000);
  private static final Delay TIME_OUT = new Delay(5_000_000, 2, 120_000_000);
  private static final Delay RETRANSMISSION = new Delay(200_000, 4, 2_000_000);
  private static final int RECORDED_MAX = 400;

  /** Blocks the way from one machine to another. */
  public interface Block extends BiPredicate<Machine, Machine> {}

  /** Holds up some of the messages to and from a machine. */
  public record Loss(Machine machine, Predicate<byte[]> isLost) {}

  /** A full partition: the machines on one side of it. */
  public record Split(Set<Machine> side) implements Block {
    @Override
    public boolean test(Machine from, Machine to) {
      return side.contains(from) != side.contains(to);
    }
  }

  private record Way(NodeProcess from, Machine to) {}

  private record Recorded(Machine from, Machine to, Bytes message) {}

  private record Numbered(long number, Bytes message) {}

  private static final class Link {
    final Way way;
    final SendWindow window = new SendWindow();

    /** The numbers of the messages that have overtaken one which is yet to arrive. */
    final Set<Long> overtakers = new HashSet<>();

    Connection connection = new Connection(this);
    boolean hasEnded;

    Link(Way way) {
      this.way = way;
    }
  }

  private static final class Connection {
    final Link link;
    final List<Numbered> held = new ArrayList<>();
    @Nullable NodeProcess target;
    long stalls;
    boolean isBroken;

    Connection(Link link) {
      this.link = link;
    }
  }

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Way, Link> links = new LinkedHashMap<>();
  private final List<Block> blocks = new ArrayList<>();
  private final List<Loss> losses = new ArrayList<>();
  private final List<Recorded> recorded = new ArrayList<>();

  private @Nullable Traffic traffic;

  Network(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    scheduler = cluster.scheduler();
    this.random = random;
  }

  /** Counts all messages from now until the next call. */
  public Traffic startCounting() {
    traffic = new Traffic();
    return traffic;
  }

  public void block(Block block) {
    blocks.add(block);
  }

  public void free(Block block) {
    blocks.remove(block);
    retransmit();
  }

  public void begin(Loss loss) {
    losses.add(loss);
  }

  public void end(Loss loss) {
    losses.remove(loss);
    retransmit();
  }

  public List<Split> splits() {
    return blocks.stream().filter(Split.class::isInstance).map(Split.class::cast).toList();
  }

  /** Breaks a connection. Its link loses nothing. */
  public void breakOne() {
    anyLink().ifPresent(link -> sever(link.connection));
  }

  /** Makes a link drop its messages, as one does for which too much waits. */
  public void overflowOne() {
    anyLink().ifPresent(this::giveUp);
  }

  /** The same for the link from one machine to another. */
  public void overflow(Machine from, Machine to) {
    giveUp(links.computeIfAbsent(new Way(from.process().orElseThrow(), to), Link::new));
  }

  /** Delivers a sample of all past messages again, to whichever processes run now. */
  public void echo() {
    for (Recorded old : List.copyOf(recorded)) {
      scheduler.after(
          random.nextLong(500_000),
          () -> {
            if (!isBlocked(old.from(), old.to())) {
              old.to()
                  .process()
                  .ifPresent(target -> target.receive(old.from(), old.message().array()));
            }
          });
    }
  }

  void send(NodeProcess from, String address, byte[] message) {
    Machine to = cluster.machine(address);
    check(!to.equals(from.machine()), "a node sent a message to itself");
    scheduler.trace(Arrays.hashCode(message));
    if (traffic != null) {
      traffic.count(from.machine(), to, message, scheduler.nowMicros());
    }
    if (recorded.size() < RECORDED_MAX) {
      recorded.add(new Recorded(from.machine(), to, new Bytes(message)));
    } else if (random.nextInt(20) == 0) {
      recorded.set(
          random.nextInt(RECORDED_MAX), new Recorded(from.machine(), to, new Bytes(message)));
    }
    Link link = links.computeIfAbsent(new Way(from, to), Link::new);
    if (!link.hasEnded) {
      link.window.add(message);
      flush(link);
    }
  }

  /** Its peers hear of it at once only if its machine is still on, and they can be reached. */
  void died(NodeProcess process) {
    for (Link link : List.copyOf(links.values())) {
      if (link.way.from().equals(process)) {
        giveUp(link);
      } else if (process.equals(link.connection.target) && !isStalled(link)) {
        sever(link.connection);
      }
    }
  }

  /** A way may have opened. What waited for it comes late, is sent again, or is lost after all. */
  void retransmit() {
    for (Link link : List.copyOf(links.values())) {
      Connection connection = link.connection;
      if (!connection.held.isEmpty() && !isStalled(link)) {
        long delayMicros = RETRANSMISSION.draw(random);
        int fate = random.nextInt(4);
        scheduler.after(
            delayMicros,
            () -> {
              if (fate == 0) {
                giveUp(link);
              } else if (fate == 1) {
                sever(connection);
              }
              List<Numbered> due = List.copyOf(connection.held);
              connection.held.clear();
              connection.stalls++;
              due.forEach(message -> transmit(connection, message));
            });
      }
    }
  }

  private Optional<Link> anyLink() {
    return links.isEmpty()
        ? Optional.empty()
        : Optional.of(List.copyOf(links.values()).get(random.nextInt(links.size())));
  }

  /** Until the sender notices a break, it goes on sending into the broken connection. */
  private void flush(Link link) {
    for (byte[] next = link.window.nextUnsent(); next != null; next = link.window.nextUnsent()) {
      Numbered message = new Numbered(link.window.markSent(), new Bytes(next));
      transmit(link.connection, message);
      if (random.nextInt(cluster.layout().repeatOneIn()) == 0) {
        transmit(link.connection, message);
      }
    }
  }

  private void transmit(Connection connection, Numbered message) {
    Machine from = connection.link.way.from().machine();
    Machine to = connection.link.way.to();
    byte[] bytes = message.message().array();
    cross(
        from.outgoing,
        from.speed(),
        bytes,
        () ->
            scheduler.after(
                cluster.layout().message().draw(random),
                () -> cross(to.incoming, to.speed(), bytes, () -> arrive(connection, message))));
  }

  /** Pings and votes have connections of their own, and so wait behind no rows. */
  private void cross(Cable cable, Speed speed, byte[] message, Runnable then) {
    long micros =
        speed.linkMicros()
            + (TrafficClass.of(message) == TrafficClass.CONTROL
                ? 0
                : cable.takeMicros(scheduler.nowMicros(), message.length, speed));
    if (micros == 0) {
      then.run();
    } else {
      scheduler.after(micros, then);
    }
  }

  private void arrive(Connection connection, Numbered message) {
    Link link = connection.link;
    boolean isHeldUp = isStalled(link) || isLost(link.way, message);
    if (connection.isBroken && (isHeldUp || random.nextBoolean())) {
      return;
    }
    if (isHeldUp) {
      hold(connection, message);
      return;
    }
    if (connection.target == null && !connection.isBroken) {
      connection.target = link.way.to().process().orElse(null);
    }
    if (connection.target != null && connection.target.isAlive()) {
      connection.target.receive(link.way.from().machine(), message.message().array());
      confirm(link, message.number());
    } else {
      sever(connection);
    }
  }

  private static void confirm(Link link, long number) {
    long received = link.window.confirmed();
    if (link.hasEnded || number < received) {
      return;
    }
    link.overtakers.add(number);
    while (link.overtakers.remove(received)) {
      received++;
    }
    link.window.confirm(received);
  }

  private void hold(Connection connection, Numbered message) {
    if (connection.held.isEmpty()) {
      long stall = connection.stalls;
      scheduler.after(
          TIME_OUT.draw(random),
          () -> {
            if (connection.stalls == stall) {
              giveUp(connection.link);
            }
          });
    }
    connection.held.add(message);
  }

  private void sever(Connection connection) {
    if (!connection.isBroken) {
      connection.isBroken = true;
      connection.stalls++;
      scheduler.after(NOTICE.draw(random), () -> redial(connection.link));
    }
  }

  private void redial(Link link) {
    if (link.hasEnded) {
      return;
    }
    if (isStalled(link) || link.way.to().process().isPresent()) {
      link.connection = new Connection(link);
      link.connection.target = isStalled(link) ? null : link.way.to().process().orElseThrow();
      link.window.resume(link.window.confirmed());
      flush(link);
      return;
    }
    link.way.from().linkDown(link.way.to());
    switch (link.window.callFailed()) {
      case CALL_AGAIN -> scheduler.after(SendWindow.REDIAL_MILLIS * 1000, () -> redial(link));
      case RETIRE -> {
        link.hasEnded = true;
        links.remove(link.way);
      }
      case GIVE_UP -> giveUp(link);
    }
  }

  private void giveUp(Link link) {
    if (link.hasEnded) {
      return;
    }
    link.hasEnded = true;
    link.connection.isBroken = true;
    link.window.clear();
    scheduler.after(
        NOTICE.draw(random),
        () -> {
          links.remove(link.way);
          link.way.from().linkBroken(link.way.to());
        });
  }

  private boolean isLost(Way way, Numbered message) {
    for (Loss loss : losses) {
      if ((loss.machine().equals(way.to()) || loss.machine().equals(way.from().machine()))
          && loss.isLost().test(message.message().array())) {
        return true;
      }
    }
    return false;
  }

  private boolean isStalled(Link link) {
    return isBlocked(link.way.from().machine(), link.way.to());
  }

  private boolean isBlocked(Machine from, Machine to) {
    for (Block block : blocks) {
      if (block.test(from, to)) {
        return true;
      }
    }
    return to.isSilent();
  }
}
