package dev.dunlin.connect.kafka;

import dev.dunlin.connect.kafka.SourceFamily.Partition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One try to save an offer's next transactions, with the parts that other offers have of them. Use
 * it under the lock of the {@link Rendezvous}.
 *
 * <p>A <em>cut</em> says how many parts of each offer are saved afterwards. A partition's rows are
 * saved in their order, so a part takes all earlier ones of its offer along, and those take the
 * other parts of their transactions. Any such cut has only whole transactions.
 */
final class JointCommit {
  private static final int EVENTS_MAX = 32_768;

  enum Outcome {
    SAVED,
    /** It was too large, or a stored row has changed. */
    CONFLICT,
    /** An offer could not give its rows of the first transaction, and has stalled or freed them. */
    SHORT
  }

  /** If there is no cut, the partitions that it waits for. */
  final Set<Partition> awaited = new HashSet<>();

  private final SourceFamily family;
  private final Map<Partition, Rendezvous.Reader> readers;
  private final Offer own;

  /** Each source asks once for a transaction, since what it must wait for depends on its table. */
  private final Set<List<Object>> complete = new HashSet<>();

  /** Each has more than the one before. The first has just one transaction. */
  private final List<Map<Offer, Integer>> cuts = new ArrayList<>();

  JointCommit(
      SourceFamily family, Map<Partition, Rendezvous.Reader> readers, Offer own, int cutsMax) {
    this.family = family;
    this.readers = readers;
    this.own = own;
    Map<Offer, Integer> cut = new HashMap<>();
    while (cuts.size() < cutsMax && eventsOf(cut) < EVENTS_MAX && grow(cut)) {
      cuts.add(Map.copyOf(cut));
      // A free part may be of any size, so only free ones go with it.
      if (own.part(own.first()).isFree()
          && !(own.has(ownParts()) && own.part(ownParts()).isFree())) {
        break;
      }
    }
  }

  int cutCount() {
    return cuts.size();
  }

  /** Whether no other offer has a part of these transactions. */
  boolean isLocal() {
    return cuts.getLast().size() == 1;
  }

  int ownParts() {
    return cuts.getLast().getOrDefault(own, 0);
  }

  /** Saves the largest cut for which each offer's rows are one wave. */
  Outcome save(SourceWrites writes) {
    while (!cuts.isEmpty()) {
      Map<Offer, Integer> cut = cuts.getLast();
      List<SourceWrites.Draft> drafts = new ArrayList<>();
      if (draft(cut, drafts)) {
        if (!writes.commit(drafts)) {
          return Outcome.CONFLICT;
        }
        cut.forEach(Offer::noteSaved);
        return Outcome.SAVED;
      }
    }
    return Outcome.SHORT;
  }

  /** False if a wave ends too early. The cuts beyond it are then removed. */
  private boolean draft(Map<Offer, Integer> cut, List<SourceWrites.Draft> into) {
    for (Map.Entry<Offer, Integer> each : cut.entrySet()) {
      Offer offer = each.getKey();
      int wanted = offer.eventAfter(each.getValue());
      if (wanted == offer.batch.savedEvents()) {
        continue;
      }
      try {
        into.add(offer.saving.draft(wanted));
      } catch (RuntimeException failure) {
        offer.failure = failure;
        cuts.clear();
        return false;
      }
      int reached = into.getLast().end();
      if (reached < wanted) {
        int parts = offer.first();
        while (offer.has(parts) && offer.eventAfter(parts + 1) <= reached) {
          parts++;
        }
        int partsMax = parts;
        cuts.removeIf(other -> other.getOrDefault(offer, 0) > partsMax);
        if (parts == offer.first() && offer.has(parts)) {
          offer.part(parts).free();
        }
        return false;
      }
    }
    return true;
  }

  /** Adds the own offer's next part, with all that it takes along. False if some have not come. */
  private boolean grow(Map<Offer, Integer> cut) {
    int next = cut.getOrDefault(own, own.first());
    if (!own.has(next)) {
      return false;
    }
    Deque<Map.Entry<Offer, Integer>> needed = new ArrayDeque<>(List.of(Map.entry(own, next)));
    while (!needed.isEmpty()) {
      Offer offer = needed.getFirst().getKey();
      int last = needed.remove().getValue();
      for (int at = cut.getOrDefault(offer, offer.first()); at <= last; at++) {
        cut.put(offer, at + 1);
        TransactionMark mark = offer.part(at).mark();
        if (mark == null || !complete.add(List.of(mark.id(), offer.source.id()))) {
          continue;
        }
        Whereabouts found = new Whereabouts(family, readers, offer, offer.part(at), mark);
        if (cuts.isEmpty()) {
          awaited.addAll(found.awaited);
          awaited.addAll(found.behind);
        }
        if (!awaited.isEmpty() || !found.awaited.isEmpty()) {
          return false;
        }
        needed.addAll(found.parts.entrySet());
      }
    }
    return true;
  }

  private static int eventsOf(Map<Offer, Integer> cut) {
    return cut.entrySet().stream()
        .mapToInt(
            each -> each.getKey().eventAfter(each.getValue()) - each.getKey().batch.savedEvents())
        .sum();
  }
}
