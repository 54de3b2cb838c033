package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Routes;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A host's end of one session with a guest.
 *
 * <p>What the guest has not asked for is <em>pushed</em>: barriers, the status and feeds. Only a
 * window of that may be on its way, so a guest that never keeps up costs its host no more. Barriers
 * then wait in the {@link CatalogHistory}, only the newest status is sent, and feeds are left out.
 */
final class Guest {
  private record Pushed(long number, int bytes) {}

  /** A barrier that was sent, by which the guest's lateness is timed. */
  private record Probe(long epoch, long sentAtMillis) {}

  /** So many of the guest's messages had come before a proof was asked for. */
  private record Proof(CompletableFuture<Long> openEpoch, long takenCount) {}

  final NodeId node;
  final HostLink<ToHost> link;
  final GuestWrites writes = new GuestWrites();

  /** Who waits for each of its next notes. Empty tells that none will come. */
  final Deque<Consumer<Optional<Batch>>> noteReaders = new ArrayDeque<>();

  private final CatalogHistory catalogHistory;
  private final LongSupplier awakeMillis;
  private final LongSupplier majorityEpoch;
  private final long windowBytes;
  private final Deque<Pushed> pushed = new ArrayDeque<>();
  private long pushedBytes;
  private @Nullable Probe probe;

  /** The first epoch whose barrier it neither has nor has been sent, or 0 until it has attached. */
  private long nextBarrier;

  private ToHost.Progress progress = new ToHost.Progress(0, Long.MIN_VALUE, 0);

  /** The last that it was sent. */
  private @Nullable HostStatus status;

  private int owedResends;
  private boolean awaitsStatus;
  private final Deque<Proof> proofs = new ArrayDeque<>();
  private long provenCount;

  /** It gets a status as soon as each of these counts of its messages is proven. */
  private final NavigableSet<Long> awaitedCounts = new TreeSet<>();

  /** The last epoch of which a delivery was left out, until it has been told so. */
  private long missedEpoch;

  private @Nullable Watches watches;
  private Set<Integer> feedRoutes = Set.of();

  Guest(
      NodeId node,
      HostLink<ToHost> link,
      CatalogHistory catalogHistory,
      LongSupplier awakeMillis,
      LongSupplier majorityEpoch,
      long windowBytes) {
    this.node = node;
    this.link = link;
    this.catalogHistory = catalogHistory;
    this.awakeMillis = awakeMillis;
    this.majorityEpoch = majorityEpoch;
    this.windowBytes = windowBytes;
  }

  void attach(ToHost.Attach attach) {
    nextBarrier = attach.current();
  }

  /** Whether it has been sent a status, and so may serve clients. */
  boolean isServing() {
    return status != null;
  }

  /** Whether the next barrier that it needs is no longer kept. */
  boolean needsCheckpoint() {
    return nextBarrier > 0 && catalogHistory.barrierOf(nextBarrier).isEmpty();
  }

  boolean hasRoom() {
    return pushedBytes < windowBytes;
  }

  /** Returns how long it took to get to the timed barrier, if it has now. */
  OptionalLong hear(ToHost.Progress newest) {
    progress = newest;
    while (!pushed.isEmpty() && pushed.getFirst().number() < newest.takenCount()) {
      pushedBytes -= pushed.removeFirst().bytes();
    }
    Probe timed = probe;
    if (timed == null || !hasBarrierOf(timed.epoch())) {
      return OptionalLong.empty();
    }
    probe = null;
    return OptionalLong.of(awakeMillis.getAsLong() - timed.sentAtMillis());
  }

  void inquire(boolean wantsProof) {
    if (wantsProof) {
      awaitedCounts.add(link.takenCount());
    } else {
      awaitsStatus = true;
    }
  }

  /** This has been asked for after all messages that have been taken. */
  @SuppressWarnings("ReferenceEquality") // All who ask in one moment get the same future.
  void expect(CompletableFuture<Long> proof) {
    if (!proofs.isEmpty() && proofs.getLast().openEpoch() == proof) {
      proofs.removeLast();
    }
    proofs.add(new Proof(proof, link.takenCount()));
  }

  boolean hasBarrierOf(long epoch) {
    return progress.current() > epoch;
  }

  /** Its clock, if it read that after the barrier of two epochs before this one. */
  Optional<Instant> clockFor(long epoch) {
    return hasBarrierOf(epoch - 2)
        ? Optional.of(Instant.ofEpochSecond(progress.clockSeconds()))
        : Optional.empty();
  }

  /** Sends what it lacks, if it has room. */
  void advance(HostStatus newest) {
    while (!proofs.isEmpty() && proofs.getFirst().openEpoch().isDone()) {
      provenCount = proofs.removeFirst().takenCount();
    }
    awaitsStatus |= awaitedCounts.removeIf(count -> count <= provenCount);
    if (!hasRoom() || !sendBarriers()) {
      return;
    }
    if (missedEpoch > 0) {
      push(new ToGuest.Missed(missedEpoch));
      missedEpoch = 0;
    }
    if (awaitsStatus || !newest.equals(status)) {
      push(new ToGuest.Status(newest, link.takenCount(), provenCount));
      status = newest;
      awaitsStatus = false;
    }
  }

  /** Its subscribers fetch the versions that are left out. */
  void feed(int route, long epoch, List<Section> sections) {
    if (sections.isEmpty() && !follows(route, epoch)) {
      return;
    }
    if (hasRoom() && sendBarriers()) {
      push(new ToGuest.Delivery(route, epoch, sections));
    } else {
      missedEpoch = Math.max(missedEpoch, epoch);
    }
  }

  /**
   * Sends what it has asked for, which its own limits bound. If that cannot follow the barriers, it
   * is dropped, since the session is about to end.
   */
  void answer(ToGuest message) {
    if (isServing() && sendBarriers()) {
      var _ = link.send(message::write);
    }
  }

  void askToResend() {
    if (isServing()) {
      owedResends++;
      answer(new ToGuest.Resend());
    }
  }

  boolean owesResend() {
    return owedResends > 0;
  }

  void resends() {
    owedResends--;
  }

  void askNote(Message.Ask ask, Consumer<Optional<Batch>> reader) {
    noteReaders.add(reader);
    push(new ToGuest.AskNote(ask));
  }

  void offer(ToGuest.Checkpoint checkpoint) {
    if (!isServing() && needsCheckpoint() && nextBarrier <= checkpoint.cut()) {
      push(checkpoint);
      nextBarrier = checkpoint.cut() + 1;
      var _ = sendBarriers();
    }
  }

  /** Says whether it has now been sent all. */
  private boolean sendBarriers() {
    if (nextBarrier == 0 || needsCheckpoint()) {
      return false;
    }
    for (; nextBarrier < catalogHistory.current(); nextBarrier++) {
      if (probe == null && isServing() && !hasBarrierOf(nextBarrier)) {
        probe = new Probe(nextBarrier, awakeMillis.getAsLong());
      }
      push(
          new ToGuest.Barrier(
              nextBarrier,
              catalogHistory.barrierOf(nextBarrier).orElseThrow(),
              catalogHistory.digestAt(nextBarrier + 1).orElseThrow(),
              majorityEpoch.getAsLong()));
    }
    return true;
  }

  private void push(ToGuest message) {
    Pushed sent = new Pushed(link.sentCount(), link.send(message::write));
    pushed.add(sent);
    pushedBytes += sent.bytes();
  }

  /** The logged wishes tell, since the guest itself may not have heard of them yet. */
  @SuppressWarnings("ReferenceEquality") // The watches are the same object until they change.
  private boolean follows(int route, long epoch) {
    Optional<EpochCatalog> rules =
        catalogHistory.rulesAt(Math.min(epoch, catalogHistory.current()));
    if (rules.isEmpty() || route == Routes.feedOf(Routes.SWITCH_STAGE)) {
      return true;
    }
    if (watches != rules.get().watches()) {
      watches = rules.get().watches();
      feedRoutes =
          watches.byRelation().values().stream()
              .filter(watched -> watched.pushTo().contains(node))
              .map(watched -> Routes.feedOf(watched.stage()))
              .collect(Collectors.toSet());
    }
    return feedRoutes.contains(route);
  }
}
