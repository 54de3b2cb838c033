package dev.dunlin.connect.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A reader's batch while it waits to be saved with others, as a list of transactions' parts. */
final class Offer {
  final Rendezvous.Reader reader;
  final SourceFamily.Member source;
  final SourceBatch batch;
  final SourceWrites.Saving saving;

  /** All that its partition had at this time is saved, or is in the batch. */
  volatile long drainedMillis;

  /** The partitions that its first unsaved part waits for. */
  Set<SourceFamily.Partition> awaited = Set.of();

  /** What went wrong as another reader made its rows. */
  @Nullable RuntimeException failure;

  private final Map<String, Integer> partsById = new HashMap<>();

  Offer(
      Rendezvous.Reader reader,
      SourceFamily.Member source,
      SourceBatch batch,
      SourceWrites.Saving saving) {
    this.reader = reader;
    this.source = source;
    this.batch = batch;
    this.saving = saving;
    for (int at = first(); at < batch.parts().size(); at++) {
      TransactionMark mark = part(at).mark();
      if (mark != null) {
        partsById.putIfAbsent(mark.id(), at);
      }
    }
  }

  /** The first part that is not saved. */
  int first() {
    return batch.savedParts();
  }

  /** Whether there is such a part, and no stall holds it back. */
  boolean has(int at) {
    return at < batch.parts().size()
        && (batch.stall().isEmpty()
            || Math.max(part(at).firstEvent, batch.savedEvents()) < batch.end());
  }

  TransactionPart part(int at) {
    return batch.parts().get(at);
  }

  /** Its unsaved part of a transaction, which a stall may hold back. */
  OptionalInt partOf(TransactionMark transaction) {
    if (has(first()) && part(first()).isOf(transaction)) {
      return OptionalInt.of(first());
    }
    int at = partsById.getOrDefault(transaction.id(), -1);
    return at >= first() && !part(at).isFree() ? OptionalInt.of(at) : OptionalInt.empty();
  }

  /** Whether more events of this part may come. */
  boolean isOpen(int at) {
    return at == batch.parts().size() - 1 && batch.endsInTransaction();
  }

  /** The event after those of so many parts. */
  int eventAfter(int parts) {
    return has(parts) ? part(parts).firstEvent : batch.end();
  }

  /** So many of its parts are now saved. */
  void noteSaved(int parts) {
    for (int at = first(); at < parts; at++) {
      TransactionMark mark = part(at).last();
      if (mark != null) {
        reader.saved = mark;
      }
    }
    reader.saves++;
    awaited = Set.of();
    batch.noteSaved(parts, eventAfter(parts));
    noteProgress();
  }

  /** Offsets, unlike counts, do not rise when a reader starts again and stalls again. */
  void noteProgress() {
    List<SourceBatch.Event> events = batch.events();
    if (!events.isEmpty()) {
      int next = Math.min(batch.savedEvents(), events.size() - 1);
      reader.progress = events.get(next).record().offset() + events.getLast().record().offset() + 1;
    }
  }
}
