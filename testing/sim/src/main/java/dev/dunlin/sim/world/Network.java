package dev.dunlin.sim.world;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Connections between nodes, made on demand, one for each direction. A message is late, out of
 * order, and now and then repeated. While its way is blocked it waits, as in TCP. It is lost only
 * if its connection breaks, and then its sender is told, though not at once.
 */
public final class Network {
  private static final Delay NOTICE = new Delay(5_000, 8, 300_000);
  private static final Delay TIME_OUT = new Delay(5_000_000, 2, 120_000_000);
  private static final Delay RETRANSMISSION = new Delay(200_000, 4, 2_000_000);
  private static final int RECORDED_MAX = 400;

  /** Blocks the way from one machine to another. */
  public interface Block extends BiPredicate<Machine, Machine> {}

  /** A full partition: the machines on one side of it, and since when. */
  public record Split(Set<Machine> side, long sinceMicros) implements Block {
    @Override
    public boolean test(Machine from, Machine to) {
      return side.contains(from) != side.contains(to);
    }
  }

  private record Way(NodeProcess from, Machine to) {}

  private record Recorded(Machine from, Machine to, Bytes message) {}

  private static final class Connection {
    final Way way;
    final List<byte[]> held = new ArrayList<>();
    @Nullable NodeProcess target;
    long stalls;
    boolean isBroken;

    Connection(Way way) {
      this.way = way;
    }
  }

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Way, Connection> connections = new LinkedHashMap<>();
  private final List<Block> blocks = new ArrayList<>();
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

  public List<Split> splits() {
    return blocks.stream().filter(Split.class::isInstance).map(Split.class::cast).toList();
  }

  public void breakOne() {
    if (!connections.isEmpty()) {
      sever(List.copyOf(connections.values()).get(random.nextInt(connections.size())));
    }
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
      traffic.count(from.machine(), to, message.length);
    }
    if (recorded.size() < RECORDED_MAX) {
      recorded.add(new Recorded(from.machine(), to, new Bytes(message)));
    } else if (random.nextInt(20) == 0) {
      recorded.set(
          random.nextInt(RECORDED_MAX), new Recorded(from.machine(), to, new Bytes(message)));
    }
    Connection connection = connections.computeIfAbsent(new Way(from, to), Connection::new);
    transmit(connection, message);
    if (random.nextInt(cluster.layout().repeatOneIn()) == 0) {
      transmit(connection, message);
    }
  }

  /** Its peers hear of it at once only if its machine is still on, and they can be reached. */
  void died(NodeProcess process) {
    for (Connection connection : List.copyOf(connections.values())) {
      if (connection.way.from().equals(process)
          || (process.equals(connection.target) && !isStalled(connection))) {
        sever(connection);
      }
    }
  }

  /** A way may have opened. What waited for it comes late, or is lost after all. */
  void retransmit() {
    for (Connection connection : List.copyOf(connections.values())) {
      if (!connection.held.isEmpty() && !isStalled(connection)) {
        long delayMicros = RETRANSMISSION.draw(random);
        boolean breaks = random.nextInt(3) == 0;
        scheduler.after(
            delayMicros,
            () -> {
              if (breaks) {
                sever(connection);
              }
              List<byte[]> due = List.copyOf(connection.held);
              connection.held.clear();
              connection.stalls++;
              due.forEach(message -> transmit(connection, message));
            });
      }
    }
  }

  private void transmit(Connection connection, byte[] message) {
    scheduler.after(cluster.layout().message().draw(random), () -> arrive(connection, message));
  }

  private void arrive(Connection connection, byte[] message) {
    if (connection.isBroken && (isStalled(connection) || random.nextBoolean())) {
      return;
    }
    if (isStalled(connection)) {
      hold(connection, message);
      return;
    }
    if (connection.target == null && !connection.isBroken) {
      connection.target = connection.way.to().process().orElse(null);
    }
    if (connection.target != null && connection.target.isAlive()) {
      connection.target.receive(connection.way.from().machine(), message);
    } else {
      sever(connection);
    }
  }

  private void hold(Connection connection, byte[] message) {
    if (connection.held.isEmpty()) {
      long stall = connection.stalls;
      scheduler.after(
          TIME_OUT.draw(random),
          () -> {
            if (connection.stalls == stall) {
              sever(connection);
            }
          });
    }
    connection.held.add(message);
  }

  private void sever(Connection connection) {
    if (connection.isBroken) {
      return;
    }
    connection.isBroken = true;
    // Until the sender is told, it goes on sending into the broken connection.
    scheduler.after(
        NOTICE.draw(random),
        () -> {
          connections.remove(connection.way);
          connection.way.from().linkBroken(connection.way.to());
        });
  }

  private boolean isStalled(Connection connection) {
    return isBlocked(connection.way.from().machine(), connection.way.to());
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
