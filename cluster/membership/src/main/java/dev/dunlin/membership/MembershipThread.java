package dev.dunlin.membership;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs the {@link Membership} on a loop of its own, so that no ping waits for the node's work on
 * rows. Any thread may call, except where it says otherwise.
 *
 * <p>An answer to a ping then says nothing of the event loop. So once the event loop has made no
 * progress for long, the membership thread falls silent, and the node is voted out as a paused one
 * is.
 */
public final class MembershipThread {
  private static final long LOOK_MILLIS = 100;
  private static final int STILL_LOOKS_MAX = 50;

  /** Work that every node has to do would take a successor as long, so it gets more time. */
  private static final int EXCUSED_LOOKS_MAX = 300;

  /** A later look means that the whole process was paused. */
  private static final long PAUSE_MILLIS_MIN = 500;

  /** With no majority running, nobody can vote a paused node out. So it counts itself out. */
  private static final long TENURE_PAUSE_MILLIS_MAX = 5_000;

  private final Loop loop;
  private final Membership.Outbox out;
  private final Membership membership;
  private volatile long inTouchUntilMillis = Self.LONG_AGO;
  private volatile boolean hasEventLoopMoved;
  private volatile List<Member> awaited = List.of();
  private volatile long openEpoch;
  private long openEpochAtLook;
  private boolean hasStarted;
  private long stillLooks;
  private long excusedLooks;
  private volatile BooleanSupplier isDoingSharedWork = () -> false;
  private volatile long lookedMillis;
  private Tenure lastTenure = Tenure.FIRST;
  private volatile Tenure tenure = Tenure.FIRST;

  /** {@code disk} and {@code out} are used on {@code loop}. */
  public MembershipThread(
      Origin origin,
      long process,
      Disk disk,
      Loop loop,
      RandomGenerator random,
      int logQuorum,
      Membership.Outbox out) {
    this.loop = loop;
    this.out = out;
    lookedMillis = loop.nowMillis();
    membership =
        new Membership(origin, process, disk, loop, random, logQuorum, new FromMembership());
  }

  public void start() {
    loop.execute(() -> {
      hasStarted = true;
      membership.start();
      lookedMillis = loop.nowMillis();
      look();
    });
  }

  /** Call on the membership thread's loop. It throws as {@link Membership#receive} does. */
  public void receive(String fromAddress, WireReader message) {
    if (hasStarted && !isEventLoopStuck()) {
      membership.receive(fromAddress, message);
      publishTouch();
    }
  }

  /** The event loop calls this several times a second, and with each message that it takes. */
  public void eventLoopMoved() {
    hasEventLoopMoved = true;
  }

  /** Says how to tell that the event loop is at work which all nodes do, such as planning views. */
  public void excuseEventLoopWhile(BooleanSupplier isAtSharedWork) {
    isDoingSharedWork = isAtSharedWork;
  }

  /** The epoch that is open on this node. Telling it wakes no thread. */
  public void setOpenEpoch(long epoch) {
    openEpoch = epoch;
  }

  public boolean isInTouch() {
    return loop.nowMillis() < inTouchUntilMillis;
  }

  /** After a pause, others may ask before this loop has run, so the pause is checked here too. */
  public Tenure tenure() {
    return loop.nowMillis() - lookedMillis > TENURE_PAUSE_MILLIS_MAX ? Tenure.OUT : tenure;
  }

  /** The members whose silence keeps restarted nodes from deciding a roster. */
  public List<Member> awaited() {
    return awaited;
  }

  public void linkBroken(String address) {
    loop.execute(() -> membership.linkBroken(address));
  }

  public void linkStalled(String address) {
    loop.execute(() -> membership.linkStalled(address));
  }

  public void linkDown(String address) {
    loop.execute(() -> membership.linkDown(address));
  }

  public void renew() {
    loop.execute(membership::renew);
  }

  public void stillRecovering() {
    loop.execute(membership::stillRecovering);
  }

  public void heardOf(String address, long rosterNumber) {
    loop.execute(() -> membership.heardOf(address, rosterNumber));
  }

  /** Nobody may change the lists afterwards. */
  public void report(long rosterNumber, List<ShardId> complete, List<ShardId> warm) {
    loop.execute(() -> membership.report(rosterNumber, complete, warm));
  }

  public void reportCommonEpoch(long rosterNumber, long epoch) {
    loop.execute(() -> membership.reportCommonEpoch(rosterNumber, epoch));
  }

  public void setFitness(Fitness fitness) {
    loop.execute(() -> membership.setFitness(fitness));
  }

  public void setSlow(boolean slow) {
    loop.execute(() -> membership.setSlow(slow));
  }

  public void drain(NodeId node) {
    loop.execute(() -> membership.drain(node));
  }

  public void raise(int level) {
    loop.execute(() -> membership.raise(level));
  }

  public void remove(NodeId node, boolean force) {
    loop.execute(() -> membership.remove(node, force));
  }

  /** {@code done} runs on the membership thread's loop. */
  public void handOver(Runnable done) {
    loop.execute(() -> membership.handOver(done));
  }

  /**
   * The event loop's stillness is counted in looks, so that a pause of both is not held against it.
   */
  private void look() {
    long now = loop.nowMillis();
    if (now - lookedMillis > LOOK_MILLIS + PAUSE_MILLIS_MIN) {
      out.log(
          "this node did not run for %d ms, which can get it voted out. Check its memory and its machine's load"
              .formatted(now - lookedMillis - LOOK_MILLIS));
    }
    if (now - lookedMillis > TENURE_PAUSE_MILLIS_MAX) {
      tenure = Tenure.OUT;
    }
    long ranMillis = Math.clamp(now - lookedMillis, 0, LOOK_MILLIS + PAUSE_MILLIS_MIN);
    lookedMillis = now;
    if (hasEventLoopMoved) {
      hasEventLoopMoved = false;
      stillLooks = 0;
      excusedLooks = 0;
    } else if (excusedLooks < EXCUSED_LOOKS_MAX && isDoingSharedWork.getAsBoolean()) {
      excusedLooks++;
    } else if (++stillLooks == STILL_LOOKS_MAX) {
      out.log("the thread 'hub' is stuck, so this node answers no pings until it moves again");
    }
    long epoch = openEpoch;
    if (epoch > openEpochAtLook) {
      membership.epochClosed();
    }
    openEpochAtLook = epoch;
    membership.followEpochs(epoch, isDoingSharedWork.getAsBoolean() ? 0 : ranMillis);
    publishTouch();
    loop.schedule(LOOK_MILLIS, this::look);
  }

  private boolean isEventLoopStuck() {
    return stillLooks >= STILL_LOOKS_MAX;
  }

  /** As a deadline, since after a pause the event loop may ask before this loop has run. */
  private void publishTouch() {
    awaited = membership.awaited();
    if (membership.isVotedOut()) {
      tenure = Tenure.OUT;
    } else if (tenure.equals(Tenure.OUT) && membership.isInTouch()) {
      lastTenure = lastTenure.next();
      tenure = lastTenure;
    }
    inTouchUntilMillis =
        membership.isInTouch() ? loop.nowMillis() + membership.touchMillisMax() : Self.LONG_AGO;
  }

  private final class FromMembership implements Membership.Outbox {
    @Override
    public void send(String address, Consumer<WireWriter> message) {
      if (!isEventLoopStuck()) {
        out.send(address, message);
      }
    }

    @Override
    public void adopted(Roster roster) {
      publishTouch();
      out.adopted(roster);
    }

    @Override
    public void removed() {
      out.removed();
    }

    @Override
    public void leftBehind(int level) {
      out.leftBehind(level);
    }

    @Override
    public void log(String line) {
      out.log(line);
    }
  }
}
