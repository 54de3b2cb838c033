package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How recent writes ended on one shard, so that a repeat changes nothing. Older ones leave only a
 * trace, in {@link Forgotten}.
 *
 * <p>Which pieces are remembered follows from the log's records alone, never from the shard's rows.
 * So both halves of a shard remember the same pieces that it did.
 */
final class Producers {
  /** Writes this recent may still be on their way, so they go only at twice the limit. */
  private static final long EPOCHS_SPARED = 500;

  private static final long PIECE_OVERHEAD_BYTES = 320;

  /** Epoch, producer, sequence, the piece's start, and the outcome as bytes. */
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.TEXT, Type.BIGINT, Type.BIGINT, Type.UNKNOWN);

  private record Piece(WriteId id, int from, Bytes encodedOutcome) {
    Outcome outcome() {
      return Outcome.read(new WireReader(encodedOutcome.array()));
    }

    long bytes() {
      return PIECE_OVERHEAD_BYTES + id.producer().length() + encodedOutcome.array().length;
    }
  }

  private final Forgotten forgotten = new Forgotten();
  private final Map<WriteId, List<Piece>> byWrite = new HashMap<>();
  private final NavigableMap<Long, List<Piece>> byEpoch = new TreeMap<>();
  private BatchBuilder changes = new BatchBuilder(TYPES, 0);
  private long bytes;

  /** Those rows of its store that are of later epochs. */
  static Batch after(long epoch, Batch rows) {
    long[] epochs = ((LongColumn) rows.column(0)).values();
    int[] kept = IntStream.range(0, epochs.length).filter(row -> epochs[row] > epoch).toArray();
    return rows.gather(kept, 0, kept.length);
  }

  long bytes() {
    return bytes + forgotten.bytes();
  }

  /** The answer for a piece that must not be applied now, or null if it is new. */
  @Nullable Outcome earlier(WriteId id, int from) {
    List<Piece> pieces = byWrite.getOrDefault(id, List.of());
    for (Piece piece : pieces) {
      if (piece.from() == from) {
        return piece.outcome();
      }
    }
    // The oldest are forgotten first, so what follows a remembered piece has not been forgotten.
    // A registration proves nothing: format 4 had none, so it may be younger than the pieces.
    if (!forgotten.mayInclude(id)
        || pieces.stream()
            .anyMatch(piece -> piece.from() != Command.Register.PLACE && piece.from() < from)) {
      return null;
    }
    return new Outcome.Rejected(
        new SqlException(
                SqlState.VERSION_TOO_OLD,
                "write %s:%d is too old to check whether it was saved before, and was not applied now"
                    .formatted(id.producer(), id.sequence()))
            .withDetail(
                "If it is new, give it a higher sequence, or end its producer's name with @v and a recent version."));
  }

  void remember(WriteId id, int from, long epoch, Outcome outcome) {
    WireWriter out = new WireWriter(32);
    outcome.write(out);
    Piece piece = new Piece(id, from, new Bytes(out.toBytes()));
    add(epoch, piece);
    changes.add(1, epoch, id.producer(), id.sequence(), (long) from, piece.encodedOutcome());
  }

  /**
   * What it should forget to fit a limit. Nodes differ in that, so it acts only on a logged record.
   */
  Optional<Command.Forget> excess(long epoch, long bytesMax) {
    if (bytes <= bytesMax) {
      return Optional.empty();
    }
    long through = 0;
    long left = bytes;
    for (Map.Entry<Long, List<Piece>> oldest : byEpoch.entrySet()) {
      if (left <= (oldest.getKey() > epoch - EPOCHS_SPARED ? 2 * bytesMax : bytesMax / 8 * 7)) {
        break;
      }
      through = oldest.getKey();
      left -= oldest.getValue().stream().mapToLong(Piece::bytes).sum();
    }
    int producersMax = Math.clamp(bytesMax / Forgotten.PRODUCER_BYTES, 1, Integer.MAX_VALUE);
    return through == 0 ? Optional.empty() : Optional.of(new Command.Forget(through, producersMax));
  }

  void forget(Command.Forget forget) {
    byEpoch
        .headMap(forget.through(), true)
        .forEach((epoch, pieces) -> pieces.forEach(piece -> forgotten.add(piece.id(), epoch)));
    forgotten.reach(forget.through(), forget.producersMax());
    dropForgotten();
  }

  void moveChangesTo(Delta delta) {
    if (changes.size() > 0) {
      delta.add(Store.OUTCOMES.number(0), changes.build());
      changes = new BatchBuilder(TYPES, 0);
    }
    forgotten.moveChangesTo(delta);
  }

  void loadOutcomes(Batch rows) {
    long[] epochs = ((LongColumn) rows.column(0)).values();
    long[] sequences = ((LongColumn) rows.column(2)).values();
    long[] starts = ((LongColumn) rows.column(3)).values();
    for (int row = 0; row < rows.size(); row++) {
      WriteId id = new WriteId((String) requireNonNull(rows.column(1).cell(row)), sequences[row]);
      add(
          epochs[row],
          new Piece(id, (int) starts[row], (Bytes) requireNonNull(rows.column(4).cell(row))));
    }
    dropForgotten();
  }

  void loadForgotten(Batch rows) {
    forgotten.load(rows);
    dropForgotten();
  }

  private void add(long epoch, Piece piece) {
    byWrite.computeIfAbsent(piece.id(), _ -> new ArrayList<>(1)).add(piece);
    byEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(piece);
    bytes += piece.bytes();
  }

  private void dropForgotten() {
    Map<Long, List<Piece>> old = byEpoch.headMap(forgotten.through(), true);
    for (List<Piece> pieces : old.values()) {
      for (Piece piece : pieces) {
        bytes -= piece.bytes();
        byWrite.computeIfPresent(
            piece.id(),
            (_, all) -> {
              all.remove(piece);
              return all.isEmpty() ? null : all;
            });
      }
    }
    old.clear();
  }
}
