package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.shard.OutcomeStore.Piece;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How a named write ended on one shard of a cluster that was backed up.
 *
 * <p>A shard knows a repeat by the places of its pieces, and those depend on the ring. So a backup
 * joins each shard's pieces into one outcome for its range of hashes, and a restored shard judges a
 * repeat by the hashes of its keys.
 */
record RestoredWrite(HashRange range, Outcome outcome) {
  /** Each is kept as a piece, from this place down. No row's place is over 2^30. */
  static final int LAST_PLACE = Command.Write.END;

  private static final int FIRST_PLACE = (1 << 30) + 1;

  /** A tag that no outcome has. */
  private static final byte TAG = 125;

  static final Outcome IN_PART =
      new Outcome.Rejected(
          new SqlException(
                  SqlState.VERSION_TOO_OLD,
                  "the backup that this cluster was restored from has some or all of this write, and it was not applied now")
              .withDetail("Look for its rows, and send any that are missing under a new name."));

  static boolean is(Piece piece) {
    return piece.from() >= FIRST_PLACE;
  }

  static RestoredWrite decode(Piece piece) {
    WireReader in = new WireReader(piece.bytes().array()).skip(1);
    return new RestoredWrite(new HashRange(in.readLong(), in.readLong()), Outcome.read(in));
  }

  Bytes encode() {
    return new Bytes(
        WireWriter.encode(out ->
            outcome.write(out.writeByte(TAG).writeLong(range.first()).writeLong(range.last()))));
  }

  /**
   * Joins the outcomes of a shard's pieces of one write, which are in the order of their places.
   */
  static RestoredWrite join(HashRange range, List<Integer> starts, List<Outcome> pieces) {
    if (starts.getFirst() == 0 && pieces.getFirst() instanceof Outcome.Rejected) {
      return new RestoredWrite(range, pieces.getFirst());
    }
    List<Outcome.Applied> chain = new ArrayList<>();
    int next = 0;
    for (int index = 0; index < pieces.size(); index++) {
      if (starts.get(index) == next && pieces.get(index) instanceof Outcome.Applied applied) {
        chain.add(applied);
        next = applied.to();
      }
    }
    return new RestoredWrite(range, next == Command.Write.END ? union(chain) : IN_PART);
  }

  /** Only what is about the keys in another range. The halves of a shard both have the whole's. */
  RestoredWrite within(HashRange other) {
    HashRange common = range.intersect(other);
    if (!(outcome instanceof Outcome.Applied applied) || applied.touched().isEmpty()) {
      return new RestoredWrite(common, outcome);
    }
    long[] hashes = applied.touched().get().values();
    return new RestoredWrite(
        common,
        new Outcome.Applied(
            applied.position(),
            applied.to(),
            Optional.of(new LongColumn(Arrays.stream(hashes).filter(common::holds).toArray())),
            applied.returned().map(rows -> rows.where(row -> common.holds(hashes[row])))));
  }

  /** The answer to a piece with these keys, or null if the backup has none of them. */
  static @Nullable Outcome answer(List<RestoredWrite> all, Command.Write piece, long[] keyHashes) {
    // A write that reports its rows was saved whole, and its repeat may have found other keys.
    boolean reportsRows = piece.report() != Command.Report.COUNT;
    List<RestoredWrite> met =
        all.stream()
            .filter(each -> reportsRows || Arrays.stream(keyHashes).anyMatch(each.range::holds))
            .toList();
    if (met.isEmpty()) {
      return null;
    }
    List<Outcome.Applied> saved = new ArrayList<>();
    for (RestoredWrite each : met) {
      if (!(each.outcome instanceof Outcome.Applied applied)) {
        // A recall leaves this refusal on the shards that had none of a saved write's rows.
        boolean mayBeOfRecall =
            each.outcome instanceof Outcome.Rejected(SqlException error)
                && error.state().equals(SqlState.INVALID_PARAMETER);
        return mayBeOfRecall && answerWithoutRows(met).equals(IN_PART)
            ? new Outcome.Rejected(
                Violations.unknownOutcome("the restored backup has some or all of its first try"))
            : each.outcome;
      }
      saved.add(applied);
    }
    if (piece.report() == Command.Report.EARLIER_OUTCOME && union(saved).equals(IN_PART)) {
      return withUnlisted(met, saved);
    }
    if (reportsRows) {
      return union(saved);
    }
    if (Arrays.stream(keyHashes)
        .anyMatch(hash -> met.stream().noneMatch(each -> each.range.holds(hash)))) {
      return IN_PART;
    }
    return new Outcome.Applied(
        lastPosition(saved), piece.to(), touchedAmong(keyHashes, met), Optional.empty());
  }

  /** The answer to a piece that has no keys to go by, such as the refusal of a repeat. */
  static Outcome answerWithoutRows(List<RestoredWrite> all) {
    return all.stream()
            .allMatch(each ->
                each.outcome instanceof Outcome.Rejected(SqlException error)
                    && !List.of(SqlState.VERSION_TOO_OLD, SqlState.OUTCOME_UNKNOWN)
                        .contains(error.state()))
        ? all.getFirst().outcome
        : IN_PART;
  }

  /** A recall brings no keys, so its gateway counts those of the parts that list none. */
  private static Outcome withUnlisted(List<RestoredWrite> met, List<Outcome.Applied> saved) {
    Outcome listed = union(saved.stream().filter(part -> part.touched().isPresent()).toList());
    return new Outcome.Applied(
            lastPosition(saved),
            Command.Write.END,
            ((Outcome.Applied) listed).touched(),
            Optional.empty())
        .withUnlisted(
            met.stream()
                .filter(each -> ((Outcome.Applied) each.outcome).touched().isEmpty())
                .map(RestoredWrite::range)
                .toList());
  }

  /** Empty if the write touched all of these keys. */
  private static Optional<LongColumn> touchedAmong(long[] keyHashes, List<RestoredWrite> met) {
    LongStream.Builder touched = LongStream.builder();
    for (RestoredWrite each : met) {
      Optional<Set<Long>> listed =
          ((Outcome.Applied) each.outcome)
              .touched()
              .map(hashes -> new HashSet<>(Arrays.stream(hashes.values()).boxed().toList()));
      Arrays.stream(keyHashes)
          .filter(each.range::holds)
          .filter(hash -> listed.map(hashes -> hashes.remove(hash)).orElse(true))
          .forEach(touched);
    }
    long[] hashes = touched.build().toArray();
    return hashes.length == keyHashes.length
        ? Optional.empty()
        : Optional.of(new LongColumn(hashes));
  }

  /** One outcome for all places. There is none if only some parts list the rows they touched. */
  private static Outcome union(List<Outcome.Applied> parts) {
    List<LongColumn> touched = parts.stream().flatMap(part -> part.touched().stream()).toList();
    if (!touched.isEmpty() && touched.size() < parts.size()) {
      return IN_PART;
    }
    long[] hashes = touched.stream().flatMapToLong(each -> Arrays.stream(each.values())).toArray();
    List<Batch> returned = parts.stream().flatMap(part -> part.returned().stream()).toList();
    // A column may have been added between two pieces.
    int width = returned.stream().mapToInt(Batch::width).min().orElse(0);
    return new Outcome.Applied(
        lastPosition(parts),
        Command.Write.END,
        touched.isEmpty() ? Optional.empty() : Optional.of(new LongColumn(hashes)),
        returned.isEmpty()
            ? Optional.empty()
            : Optional.of(
                Batch.concat(returned.stream().map(rows -> rows.withColumns(0, width)).toList())));
  }

  private static long lastPosition(List<Outcome.Applied> parts) {
    return parts.stream().mapToLong(Outcome.Applied::position).max().orElseThrow();
  }
}
