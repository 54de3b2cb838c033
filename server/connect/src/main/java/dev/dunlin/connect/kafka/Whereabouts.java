package dev.dunlin.connect.kafka;

import dev.dunlin.connect.kafka.SourceFamily.Member;
import dev.dunlin.connect.kafka.SourceFamily.Partition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which offers have the unsaved events of one transaction, and which partitions may yet bring more.
 *
 * <p>A source has all its events once they are as many as the transaction's end says. But some may
 * be saved already, or be from before the source's start. So it also has all once each of its
 * partitions is <em>past</em> the transaction.
 */
final class Whereabouts {
  /** A record may reach its partition so much later than a later record reaches another. */
  private static final long IN_FLIGHT_MILLIS = 1_000;

  /** For each offer that has a part of it, that part's number. */
  final Map<Offer, Integer> parts = new HashMap<>();

  final Set<Partition> awaited = new HashSet<>();

  /** The partitions that have a part of it, and must save others first. */
  final Set<Partition> behind = new HashSet<>();

  private final Map<Partition, Rendezvous.Reader> readers;
  private final Offer asker;
  private final TransactionMark transaction;
  private final TransactionEnds.@Nullable End end;
  private final long committedMillis;
  private final long arrivedMillis;

  /** Call under the lock, for a part that is not free. */
  Whereabouts(
      SourceFamily family,
      Map<Partition, Rendezvous.Reader> readers,
      Offer asker,
      TransactionPart part,
      TransactionMark transaction) {
    this.readers = readers;
    this.asker = asker;
    this.transaction = transaction;
    end = part.end;
    committedMillis =
        transaction.commitMillis() > 0
            ? Math.min(transaction.commitMillis(), part.timestampMillis)
            : part.timestampMillis;
    arrivedMillis = IN_FLIGHT_MILLIS + (end == null ? part.timestampMillis : end.timestampMillis());
    for (Member member : family.members()) {
      if (member.id() == asker.source.id() || member.table().equals(asker.source.table())) {
        search(member, end == null ? Long.MAX_VALUE : end.count());
      } else if (end != null && end.countOf(member.table()) > 0) {
        search(member, end.countOf(member.table()));
      } else if (end == null) {
        search(member, Long.MAX_VALUE);
      }
    }
  }

  private static long drainedMillis(Rendezvous.Reader reader, @Nullable Offer offer) {
    return Math.max(reader.drainedMillis, offer == null ? 0 : offer.drainedMillis);
  }

  private void search(Member member, long expected) {
    long count = 0;
    long highestOrder = 0;
    boolean areDrained = true;
    Set<Partition> notPast = new HashSet<>();
    for (Partition partition : member.partitions()) {
      Rendezvous.Reader reader = readers.get(partition);
      if (reader == null) {
        notPast.add(partition);
        areDrained = false;
        continue;
      }
      if (!reader.cluster.equals(asker.reader.cluster)) {
        return;
      }
      Offer offer = reader.offer;
      OptionalInt found = offer == null ? OptionalInt.empty() : offer.partOf(transaction);
      boolean isPast;
      if (offer == null || found.isEmpty()) {
        isPast =
            isReachedBy(reader.saved)
                || (offer != null && isReachedBy(offer.batch.parts().getLast().mark()));
      } else if (offer.has(found.getAsInt()) && offer.failure == null) {
        int at = found.getAsInt();
        parts.put(offer, at);
        count += offer.part(at).count();
        highestOrder = Math.max(highestOrder, offer.part(at).highestOrder());
        isPast = !offer.isOpen(at);
        if (at > offer.first()) {
          behind.add(partition);
        }
      } else {
        awaited.add(partition);
        isPast = false;
      }
      if (!isPast) {
        notPast.add(partition);
        areDrained &= drainedMillis(reader, offer) > arrivedMillis;
      }
    }
    boolean isCounted = count == expected && highestOrder == expected;
    // A connector that starts within a transaction counts only the events that it sends.
    boolean mayBeMiscounted =
        (count > highestOrder && count >= expected)
            || highestOrder > expected
            || committedMillis < Math.max(member.joinedMillis(), asker.source.joinedMillis());
    if (!isCounted && !(mayBeMiscounted && areDrained)) {
      awaited.addAll(notPast);
    }
  }

  /** Whether an event is of this transaction, or of a later one. */
  private boolean isReachedBy(@Nullable TransactionMark event) {
    return event != null
        && (event.id().equals(transaction.id()) || transaction.isSurelyBefore(event));
  }
}
