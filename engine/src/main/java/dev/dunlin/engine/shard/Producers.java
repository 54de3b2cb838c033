package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.message.Outcome;
import dev.dunlin.engine.message.Question;
import dev.dunlin.plan.Numbering;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Placement;
import dev.dunlin.segment.RowSet;
import dev.dunlin.segment.StateTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
  /** Epoch, producer, sequence, the piece's start, and the outcome as bytes. */
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.TEXT, Type.BIGINT, Type.BIGINT, Type.UNKNOWN);

  /** Both halves of a shard keep all outcomes. A gateway takes from them what is the half's own. */
  static final Layout LAYOUT =
      Layout.keyed(List.of(1, 2)).withPlacement(Placement.everywhere()).withTime(0);

  /**
   * A longer outcome takes several rows, since the sweep that forgets them goes by a count of rows.
   * Each starts with a tag that no outcome has, and its offset.
   */
  private static final int CHUNK_BYTES = 4096;

  private static final byte CHUNK = 127;

  private record Piece(int from, Bytes encodedOutcome) {
    Outcome outcome() {
      return Outcome.read(new WireReader(encodedOutcome.array()));
    }
  }

  private final RowSet stored;
  private final Forgotten forgotten;
  private final Sweep sweep = new Sweep(0);

  /** The pieces of the open epoch, which go to the tree together. */
  private final Map<WriteId, List<Piece>> open = new HashMap<>();

  private BatchBuilder changes = new BatchBuilder(TYPES, 0);

  Producers(StateTree state) {
    stored = state.open(Store.OUTCOMES.number(0), LAYOUT).withoutPastVersions();
    forgotten = new Forgotten(state);
  }

  boolean isEmpty() {
    return stored.latest().rowCount() == 0;
  }

  long bytes() {
    return forgotten.bytes();
  }

  /** The answer for a piece that must not be applied now, or null if it is new. */
  @Nullable Outcome earlier(WriteId id, int from) {
    List<Piece> pieces = piecesOf(id);
    for (Piece piece : pieces) {
      if (piece.from() == from) {
        return piece.outcome();
      }
    }
    // The oldest are forgotten first, so what follows a remembered piece has not been forgotten.
    // A registration proves nothing: format 4 had none, so it may be younger than the pieces.
    if (!forgotten.mayInclude(id)
        || pieces.stream().anyMatch(piece -> piece.from() >= 0 && piece.from() < from)) {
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
    byte[] encoded = out.toBytes();
    open.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(new Piece(from, new Bytes(encoded)));
    for (int at = 0; at < encoded.length; at += CHUNK_BYTES) {
      byte[] cell =
          encoded.length <= CHUNK_BYTES
              ? encoded
              : new WireWriter(CHUNK_BYTES + 8)
                  .writeByte(CHUNK)
                  .writeInt(at)
                  .writeRaw(encoded, at, Math.min(CHUNK_BYTES, encoded.length - at))
                  .toBytes();
      changes.add(1, epoch, id.producer(), id.sequence(), (long) from, new Bytes(cell));
    }
  }

  /** Whether all pieces that ever were under one name can be {@link #copy copied} to another. */
  boolean canCopy(WriteId from, WriteId to) {
    Set<Integer> taken = piecesOf(to).stream().map(Piece::from).collect(Collectors.toSet());
    List<Piece> pieces = piecesOf(from);
    return !forgotten.mayInclude(from)
        && (pieces.isEmpty() || !forgotten.mayInclude(to))
        && pieces.stream().map(Piece::from).noneMatch(taken::contains);
  }

  void copy(WriteId from, WriteId to, long epoch) {
    piecesOf(from).forEach(piece -> remember(to, piece.from(), epoch, piece.outcome()));
  }

  /**
   * Makes a new token the name's latest. Each is kept as a piece, one place below the last, so that
   * a late copy of an old one is known.
   */
  void claim(WriteId name, long token, long epoch) {
    List<Piece> claims = claimsOf(name);
    if (claims.stream().noneMatch(claim -> claim.outcome().equals(claimed(token)))) {
      int last = claims.isEmpty() ? Command.Register.PLACE : claims.getFirst().from();
      remember(name, last - 1, epoch, claimed(token));
    }
  }

  boolean isClaimedBy(WriteId name, long token) {
    List<Piece> claims = claimsOf(name);
    return !claims.isEmpty() && claims.getFirst().outcome().equals(claimed(token));
  }

  /** The latest comes first. */
  private List<Piece> claimsOf(WriteId name) {
    return piecesOf(name).stream()
        .filter(piece -> piece.from() < Command.Register.PLACE)
        .sorted(Comparator.comparingInt(Piece::from))
        .toList();
  }

  private static Outcome claimed(long token) {
    return new Outcome.Registered(new Bytes(WireWriter.encode(out -> out.writeLong(token))));
  }

  /** The answer to {@link Question.OldUses}, about the epochs before one. */
  OptionalLong oldUses(List<WriteId> names, long upgraded) {
    WriteId own = names.getFirst();
    WriteId plain = names.getLast();
    long found = earliestEpoch() < upgraded ? Question.OldUses.OTHERS : 0;
    if (piecesOf(own).stream().anyMatch(piece -> piece.from() < 0)) {
      found |= Question.OldUses.REGISTERED;
    }
    if (forgotten.mayInclude(own) || !placesBefore(upgraded, own).isEmpty()) {
      found |= Question.OldUses.USED;
    }
    if (!plain.equals(own)) {
      for (long place : placesBefore(upgraded, plain)) {
        found |= place < 0 ? Question.OldUses.PLAIN_REGISTERED : Question.OldUses.PLAIN_REMEMBERED;
      }
      if (forgotten.mayInclude(plain)) {
        // Only format 4 forgot whole epochs, so such a shard has been through it.
        found |= forgotten.through() > 0 ? Question.OldUses.USED : Question.OldUses.PLAIN_FORGOTTEN;
      }
    }
    return found == 0 ? OptionalLong.empty() : OptionalLong.of(found);
  }

  private List<Long> placesBefore(long epoch, WriteId id) {
    List<Long> places = new ArrayList<>();
    stored
        .latest()
        .get(
            keyOf(id),
            1,
            rows ->
                IntStream.range(0, rows.size())
                    .filter(row -> longs(rows, 0)[row] < epoch)
                    .forEach(row -> places.add(longs(rows, 3)[row])));
    return places;
  }

  /** No remembered piece is of an earlier epoch. */
  long earliestEpoch() {
    return sweep.earliest();
  }

  ExpiryPlan.Progress sweepProgress() {
    return sweep.progress(stored.latest().estimatedWeight(), stored.latest().meanRowBytes());
  }

  /** Nodes differ in how long they remember, so it acts only on a logged record. */
  void forget(Command.Forget forget, long epoch, Numbering numbering) {
    flush(epoch);
    for (Batch old :
        sweep.take(
            forget.arc(),
            forget.through() + 1,
            (arc, times, out) -> stored.latest().within(times).scan(arc, out))) {
      for (int row = 0; row < old.size(); row++) {
        forgotten.add(
            new WriteId((String) requireNonNull(old.column(1).cell(row)), longs(old, 2)[row]),
            numbering.versionOf(longs(old, 0)[row]));
      }
      stored.add(epoch, old.negate());
    }
    forgotten.limitTo(forget, epoch, numbering);
    forgotten.flush(epoch);
  }

  /** Ends an epoch, and says whether it settled any piece. */
  boolean close(long epoch) {
    boolean hasPieces = !open.isEmpty();
    flush(epoch);

    return hasPieces;
  }

  private void flush(long epoch) {
    if (!open.isEmpty()) {
      Batch rows = changes.build();
      stored.add(epoch, rows);
      sweep.written(rows);
      changes = new BatchBuilder(TYPES, rows.size());
      open.clear();
    }
  }

  private List<Piece> piecesOf(WriteId id) {
    List<Piece> pieces = new ArrayList<>(open.getOrDefault(id, List.of()));
    Map<Integer, SortedMap<Integer, byte[]>> chunked = new TreeMap<>();
    stored
        .latest()
        .get(
            keyOf(id),
            1,
            rows -> {
              for (int row = 0; row < rows.size(); row++) {
                if (longs(rows, 0)[row] > forgotten.through()) {
                  int from = (int) longs(rows, 3)[row];
                  Bytes cell = (Bytes) requireNonNull(rows.column(4).cell(row));
                  WireReader in = new WireReader(cell.array());
                  if (in.readByte() == CHUNK) {
                    chunked
                        .computeIfAbsent(from, _ -> new TreeMap<>())
                        .put(in.readInt(), in.readRaw(in.remaining()));
                  } else {
                    pieces.add(new Piece(from, cell));
                  }
                }
              }
            });
    chunked.forEach((from, chunks) ->
        pieces.add(
            new Piece(
                from,
                new Bytes(
                    WireWriter.encode(out ->
                        chunks.values().forEach(chunk -> out.writeRaw(chunk, 0, chunk.length)))))));
    return pieces;
  }

  private static List<Column> keyOf(WriteId id) {
    return List.of(
        new ObjectColumn(new Object[] {id.producer()}, null),
        new LongColumn(new long[] {id.sequence()}));
  }

  private static long[] longs(Batch rows, int column) {
    return ((LongColumn) rows.column(column)).values();
  }
}
