package dev.dunlin.connect.kafka;

import dev.dunlin.connect.kafka.SourceFamily.Partition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Saves the batches of one reader of a {@link SourceFamily}. It offers each to the others, and
 * whichever reader finds all parts of a transaction on offer saves them in a {@link JointCommit}.
 */
final class FamilyWrites {
  private static final long PAUSE_MILLIS = 5;
  private static final long REVIEW_MILLIS = 1_000;
  private static final int YIELDS_MAX = 4;
  private static final int CUTS_MAX = 4_096;

  enum Outcome {
    /** The batch is saved, up to any stall. */
    DONE,
    /** Its first unsaved transaction has more records to be taken. */
    MORE,
    ALTERED
  }

  private final Shift shift;
  private final SourceWrites writes;
  private final TransactionEnds ends;
  private final Rendezvous rendezvous;
  private final Rendezvous.Reader reader;
  private final SourceFamily.Member member;
  private final Patience patience = new Patience();
  private int cutsMax = CUTS_MAX;

  /** How often the first unsaved transaction has failed as a commit by itself. */
  private int failures;

  /** How often it has dropped a batch since it last saved a part. */
  private int yields;

  private long stillMillis;
  private long savesSeen;

  FamilyWrites(Shift shift, SourceWrites writes, TransactionEnds ends, String cluster) {
    this.shift = shift;
    this.writes = writes;
    this.ends = ends;
    member = SourceFamily.Member.of(shift.connector);
    rendezvous = shift.rendezvous.of(shift.connector);
    reader = new Rendezvous.Reader(cluster);
  }

  SourceFamily family() {
    return SourceFamily.of(shift.connector, shift.database.catalog().connectors());
  }

  /** Whether a transaction has long waited for this reader, which must then hold nothing back. */
  boolean isUrged() {
    return reader.isUrged;
  }

  /**
   * All before an offset has been sent to be saved.
   *
   * @param drainedMillis a time at which the partition had no more, or 0
   */
  void notePassed(long offset, @Nullable TransactionMark last, long drainedMillis) {
    reader.saved = last == null ? reader.saved : last;
    reader.progress = 2 * offset;
    reader.drainedMillis = Math.max(reader.drainedMillis, drainedMillis);
    join();
  }

  /**
   * @param look checks the source now and then, and gives a time at which the partition had no
   *     records beyond the batch, or 0
   */
  Outcome save(
      SourceBatch batch, SourceWrites.Saving saving, Gathering gathering, LongSupplier look) {
    Offer offer = new Offer(reader, member, batch, saving);
    offer.noteProgress();
    try {
      return save(offer, gathering, look);
    } finally {
      reader.offer = null;
      // Another reader may be saving it.
      var _ = rendezvous.locked(shift, () -> true);
    }
  }

  private Outcome save(Offer offer, Gathering gathering, LongSupplier look) {
    SourceBatch batch = offer.batch;
    int first = -1;
    long sinceMillis = 0;
    long reviewAtMillis = 0;
    while (true) {
      if (offer.first() > first) {
        first = offer.first();
        sinceMillis = Shift.nowMillis();
        reviewAtMillis = sinceMillis + REVIEW_MILLIS;
        failures = 0;
      }
      if (writes.isAltered()) {
        return Outcome.ALTERED;
      }
      var _ = ends.find(batch.parts().subList(first, batch.parts().size()));
      long drainedMillis = look.getAsLong();
      offer.drainedMillis = batch.stall().isPresent() ? 0 : drainedMillis;
      join();
      reader.offer = offer;
      Turn turn = rendezvous.locked(shift, () -> takeTurn(offer, gathering.isFull()));
      if (turn.isDone()) {
        return Outcome.DONE;
      } else if (turn.localParts() > 0) {
        if (!offer.saving.saveThrough(offer.eventAfter(turn.localParts()))) {
          return Outcome.ALTERED;
        }
        writes.finish();
        int saved = turn.localParts();
        while (saved > offer.first() && !offer.has(saved - 1)) {
          saved--;
        }
        offer.noteSaved(saved);
      } else if (offer.first() == first) {
        if (Shift.nowMillis() >= reviewAtMillis) {
          reviewAtMillis = Shift.nowMillis() + REVIEW_MILLIS;
          review(offer, Shift.nowMillis() - sinceMillis);
        } else if (!turn.isOpen()) {
          shift.pause(PAUSE_MILLIS);
        } else if (gathering.pollForMore()) {
          return Outcome.MORE;
        }
      }
    }
  }

  /** A reader that is about to end must not take the place of its successor for good. */
  private void join() {
    shift.checkRunning();
    rendezvous.readers.put(new Partition(member.id(), shift.parts.getFirst()), reader);
  }

  /**
   * @param localParts if not 0, the offer is withdrawn, and the reader saves so many by itself
   * @param isOpen whether the first unsaved part may get more events
   */
  private record Turn(boolean isDone, int localParts, boolean isOpen) {}

  private Turn takeTurn(Offer offer, boolean isFull) {
    if (offer.failure != null) {
      throw offer.failure;
    }
    if (reader.saves > savesSeen) {
      savesSeen = reader.saves;
      yields = 0;
      patience.noteSuccess();
    }
    // A commit ends with the shortest offer, so a short rest is read again with what follows it.
    SourceBatch batch = offer.batch;
    if (isFull && offer.has(offer.first()) && 2 * batch.savedEvents() > batch.end()) {
      batch.dropUnsaved();
    }
    SourceFamily family = family();
    JointCommit commit = new JointCommit(family, rendezvous.readers, offer, cutsMax);
    offer.awaited = commit.awaited;
    stillMillis = 0;
    if (commit.cutCount() > 0 && commit.isLocal()) {
      reader.offer = null;
      cutsMax = Math.min(2 * cutsMax, CUTS_MAX);
      return new Turn(false, commit.ownParts(), false);
    }
    if (commit.cutCount() > 0) {
      commit(commit, offer);
    } else if (!commit.awaited.isEmpty()) {
      await(offer, family);
    }
    return new Turn(!offer.has(offer.first()), 0, offer.isOpen(offer.first()));
  }

  private void commit(JointCommit commit, Offer offer) {
    switch (commit.save(writes)) {
      case SAVED -> cutsMax = Math.min(cutsMax + 1 + cutsMax / 4, CUTS_MAX);
      case CONFLICT -> {
        cutsMax = Math.ceilDiv(commit.cutCount(), 2);
        if (commit.cutCount() == 1 && ++failures >= Waves.TRIES_MAX) {
          offer.batch.giveUpFirstPart(Waves.FAILS_WHOLE);
        }
      }
      case SHORT -> {}
    }
  }

  private void await(Offer offer, SourceFamily family) {
    stillMillis = patience.stillMillis(offer.awaited, rendezvous.readers);
    if (stillMillis >= REVIEW_MILLIS) {
      for (Partition partition : offer.awaited) {
        Optional.ofNullable(rendezvous.readers.get(partition))
            .ifPresent(other -> other.isUrged = true);
      }
    }
    if (ends.isBehind(offer.part(offer.first())) && offer.part(offer.first()).end == null) {
      return;
    }
    if (stillMillis >= UpstreamTransactions.PATIENCE_MILLIS) {
      patience.noteGivingUp();
      offer.batch.giveUpFirstPart(whyWaiting(offer, family));
      freeFollowers(offer, family);
    }
  }

  /** The next parts that lack only what was given up on go too, or each would take a commit. */
  private void freeFollowers(Offer offer, SourceFamily family) {
    for (int at = offer.first() + 1;
        offer.has(at) && !offer.isOpen(at) && offer.part(at - 1).isFree();
        at++) {
      TransactionPart part = offer.part(at);
      TransactionMark mark = part.mark();
      if (mark != null) {
        Whereabouts found = new Whereabouts(family, rendezvous.readers, offer, part, mark);
        if (Set.of(offer).containsAll(found.parts.keySet())
            && offer.awaited.containsAll(found.awaited)) {
          part.free();
        }
      }
    }
  }

  private static String whyWaiting(Offer offer, SourceFamily family) {
    TransactionPart part = offer.part(offer.first());
    TransactionMark mark = part.mark();
    return part.end == null && mark != null
        ? "its end has not come in the topic \"%s\", and the connector may have stopped"
            .formatted(TransactionEnds.topicOf(mark))
        : "the rest of it has not come for %s. That source may have stalled, the connector may have stopped, or this node may lack the memory for all its records"
            .formatted(namesOf(offer.awaited, family));
  }

  private static String namesOf(Set<Partition> partitions, SourceFamily family) {
    return family.members().stream()
        .filter(each -> each.partitions().stream().anyMatch(partitions::contains))
        .map(each -> "\"" + each.name() + "\"")
        .collect(Collectors.joining(", "));
  }

  /** Readers that take turns at the memory in vain have a transaction that does not fit it. */
  private void yieldMemory(SourceBatch batch) {
    if (++yields < YIELDS_MAX) {
      batch.dropUnsaved();
    } else {
      batch.giveUpFirstPart(
          "with its other tables' and partitions' records, it is too large for this node's memory");
    }
  }

  /** Looks for what else could end a long wait. */
  private void review(Offer offer, long waitedMillis) {
    SourceBatch batch = offer.batch;
    // Readers start again from their own last reports, so the others may not read these again.
    int passed = writes.countPassed(batch.events());
    String awaited =
        rendezvous.locked(
            shift,
            () -> {
              List<TransactionPart> parts = batch.parts();
              parts.subList(offer.first(), parts.size()).stream()
                  .filter(part -> part.firstEvent < passed)
                  .forEach(TransactionPart::free);
              // The reader that it waits for may be waiting for its memory.
              if (stillMillis > 0
                  && offer.has(offer.first())
                  && !offer.part(offer.first()).isFree()
                  && shift.budget.isAwaited()) {
                yieldMemory(batch);
              }
              return namesOf(offer.awaited, family());
            });
    if (waitedMillis > 2 * UpstreamTransactions.PATIENCE_MILLIS && !awaited.isEmpty()) {
      shift.heldUp("its next transaction waits until %s has read as far".formatted(awaited));
    }
  }
}
