package dev.dunlin.engine.machine.shard;

import static dev.dunlin.engine.machine.shard.OutcomeStore.keyOf;
import static dev.dunlin.engine.machine.shard.OutcomeStore.longs;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.ReceiptParts;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.shard.OutcomeStore.Piece;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Violations;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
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
final class DeduplicationStore {
  /** Both halves of a shard keep all outcomes. A gateway takes from them what is the half's own. */
  static final Layout LAYOUT =
      Layout.keyed(List.of(1, 2)).withPlacement(Placement.everywhere()).withTime(0);

  /** An outcome with returned rows is kept as any other up to this size. */
  private static final int SMALL_BYTES = 256;

  /** A tag that no outcome has. The number of the table whose store has the outcome follows. */
  private static final byte ELSEWHERE = 126;

  /** Stands in a receipt for the rows that are in their table's store. */
  private static final Bytes ROWS_ELSEWHERE = new Bytes(new byte[0]);

  private static final Outcome NOT_KEPT =
      new Outcome.Rejected(
          new SqlException(
              SqlState.OUTCOME_UNKNOWN, "the write's answer was lost, with its returned rows"));

  private final LsmTree state;
  private final OutcomeStore outcomes;
  private final PlainOutcomes plainOutcomes;

  /** The outcomes with returned rows, by table, so that their disk goes with it. */
  private final Map<RelationId, OutcomeStore> answers = new TreeMap<>();

  private final RecentAnswers recent = new RecentAnswers();
  private final Forgotten forgotten;
  private final Sweep sweep = new Sweep(0);
  private Format4Posts oldPosts = new Format4Posts();

  DeduplicationStore(LsmTree state) {
    this.state = state;
    outcomes = new OutcomeStore(state, Store.OUTCOMES.number(0));
    plainOutcomes = new PlainOutcomes(state);
    forgotten = new Forgotten(state);
  }

  /** Call for each table that the tree had when it was opened. */
  void openAnswersOf(RelationId table) {
    if (answersOf(table).rows().rowCount() == 0) {
      answers.remove(table);
    }
  }

  void removeAnswersOf(Predicate<RelationId> isDropped) {
    answers.keySet().removeIf(isDropped);
  }

  boolean isEmpty() {
    return outcomes.rows().rowCount() + plainOutcomes.rows().rowCount() == 0;
  }

  long bytes() {
    return forgotten.bytes() + recent.bytes() + oldPosts.bytes() + plainOutcomes.bytes();
  }

  /** The answer for a piece that must not be applied now, or null if it is new. */
  @Nullable Outcome earlier(WriteId id, int from) {
    return earlier(id, from, _ -> RestoredWrite.IN_PART);
  }

  /** The same. {@code judgeRestored} does that for the rows of a write that a backup had. */
  @Nullable Outcome earlier(
      WriteId id, int from, Function<List<RestoredWrite>, @Nullable Outcome> judgeRestored) {
    List<Piece> pieces = piecesOf(id);
    for (Piece piece : pieces) {
      if (piece.from() == from) {
        return outcomeOf(id, piece);
      }
    }
    if (from >= 0 && pieces.stream().anyMatch(RestoredWrite::is)) {
      Outcome restored =
          judgeRestored.apply(
              pieces.stream().filter(RestoredWrite::is).map(RestoredWrite::decode).toList());
      if (restored != null) {
        return restored;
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

  /**
   * Those of some keys of which it has neither an outcome nor a trace. They share their lookups.
   */
  Set<WriteId> unseenOf(List<WriteId> ids) {
    Set<WriteId> unseen = new LinkedHashSet<>(ids);
    outcomes.removeKnown(unseen);
    plainOutcomes.removeKnown(unseen);
    unseen.removeIf(forgotten::mayInclude);
    return unseen;
  }

  /** For a write's only piece, which has had the {@linkplain RoutedOutcome#usual usual outcome}. */
  void rememberUsual(WriteId id, long epoch) {
    if (PlainOutcomes.takes(id)) {
      plainOutcomes.add(id, epoch);
    } else {
      remember(id, 0, epoch, RoutedOutcome.usual(epoch));
    }
  }

  /** What a row of {@link PlainOutcomes} stands for. */
  static Piece usualPiece(long epoch) {
    return new Piece(0, encode(RoutedOutcome.usual(epoch)));
  }

  void remember(WriteId id, int from, long epoch, Outcome outcome) {
    outcomes.add(id, from, epoch, encode(outcome));
  }

  /** For a piece that has a user's name. The rows that it returns last as long as its table. */
  void rememberNamed(WriteId id, int from, long epoch, Outcome outcome, RelationId table) {
    Bytes encoded = encode(outcome);
    if (isLargeAnswer(outcome, encoded)) {
      answersOf(table).add(id, from, epoch, encoded);
      encoded =
          new Bytes(new WireWriter(8).writeByte(ELSEWHERE).writeInt(table.number()).toBytes());
    }
    outcomes.add(id, from, epoch, encoded);
  }

  /** The rows that a transaction has returned last as long as their table, if that exists yet. */
  void rememberReceipt(Command.Register receipt, long epoch, Predicate<RelationId> exists) {
    ReceiptParts rest =
        ReceiptParts.decode(receipt.description())
            .mapRows((table, rows) -> {
              if (!exists.test(table)) {
                return Optional.of(rows);
              }
              Bytes stored = encode(new Outcome.Registered(rows));
              answersOf(table).add(receipt.id(), receipt.from(), epoch, stored);
              return Optional.of(ROWS_ELSEWHERE);
            });
    remember(receipt.id(), receipt.from(), epoch, new Outcome.Committed(epoch, rest.encode()));
  }

  /** Gives a receipt back those of its rows that their tables' stores still have. */
  static Outcome withRows(
      Outcome outcome, WriteId id, Function<RelationId, @Nullable OutcomeStore> stores) {
    if (!(outcome instanceof Outcome.Committed receipt)) {
      return outcome;
    }
    ReceiptParts whole =
        ReceiptParts.decode(receipt.description())
            .mapRows((table, rows) ->
                rows.equals(ROWS_ELSEWHERE)
                    ? Optional.ofNullable(stores.apply(table)).flatMap(store -> rowsIn(store, id))
                    : Optional.of(rows));
    return new Outcome.Committed(receipt.position(), whole.encode());
  }

  private static Optional<Bytes> rowsIn(OutcomeStore store, WriteId id) {
    return store.piecesOf(id, 0).stream()
        .filter(piece -> piece.from() == Command.Register.PLACE)
        .map(piece -> (Outcome.Registered) Outcome.read(new WireReader(piece.bytes().array())))
        .map(Outcome.Registered::description)
        .findAny();
  }

  /** For a piece that its gateway has named. The rows that it returns are not stored. */
  void rememberUnnamed(WriteId id, int from, long epoch, Outcome outcome, boolean isAwaited) {
    Bytes encoded = encode(outcome);
    if (isLargeAnswer(outcome, encoded)) {
      if (isAwaited) {
        recent.add(id, from, epoch, encoded);
      }
      encoded = encode(NOT_KEPT);
    }
    outcomes.add(id, from, epoch, encoded);
  }

  /** The same for a staged one. Nothing of that is saved yet, so it can start over. */
  void rememberUnnamedOr(Outcome conflict, WriteId id, int from, long epoch, Outcome outcome) {
    Bytes encoded = encode(outcome);
    outcomes.add(id, from, epoch, isLargeAnswer(outcome, encoded) ? encode(conflict) : encoded);
  }

  private static boolean isLargeAnswer(Outcome outcome, Bytes encoded) {
    return outcome instanceof Outcome.Applied applied
        && applied.returned().isPresent()
        && encoded.array().length > SMALL_BYTES;
  }

  private static Bytes encode(Outcome outcome) {
    WireWriter out = new WireWriter(32);
    outcome.write(out);
    return new Bytes(out.toBytes());
  }

  private OutcomeStore answersOf(RelationId table) {
    return answers.computeIfAbsent(
        table, _ -> new OutcomeStore(state, Store.ANSWERS.number(table.number())));
  }

  /** The table whose store of answers has the outcome, if the piece only says so. */
  static Optional<RelationId> tableOf(Piece piece) {
    WireReader in = new WireReader(piece.bytes().array());
    return in.readByte() == ELSEWHERE
        ? Optional.of(new RelationId(in.readInt()))
        : Optional.empty();
  }

  private Outcome outcomeOf(WriteId id, Piece piece) {
    Optional<RelationId> table = tableOf(piece);
    Optional<Bytes> encoded =
        table.isEmpty()
            ? recent.find(id, piece.from()).or(() -> Optional.of(piece.bytes()))
            : table.map(answers::get).stream()
                .flatMap(store -> store.piecesOf(id, 0).stream())
                .filter(answer -> answer.from() == piece.from())
                .map(Piece::bytes)
                .findAny();
    return encoded
        .map(bytes -> withRows(Outcome.read(new WireReader(bytes.array())), id, answers::get))
        .orElseGet(() -> new Outcome.Rejected(Violations.dropped()));
  }

  /**
   * Takes a backup's rows of {@link BackupBlock.Kind#WRITES}. Their positions were epochs of
   * another cluster, so they get this one, and are remembered from now on.
   */
  void loadWrites(Batch rows, long epoch) {
    for (int row = 0; row < rows.size(); row++) {
      WriteId id =
          new WriteId((String) requireNonNull(rows.column(2).cell(row)), longs(rows, 3)[row]);
      Bytes saved = (Bytes) requireNonNull(rows.column(5).cell(row));
      Outcome outcome =
          switch (Outcome.read(new WireReader(saved.array()))) {
            case Outcome.Applied applied ->
                new Outcome.Applied(epoch, applied.to(), applied.touched(), applied.returned());
            case Outcome.Committed committed ->
                new Outcome.Committed(epoch, committed.description());
            case Outcome other -> other;
          };
      List<Piece> known = piecesOf(id);
      if (longs(rows, 4)[row] == Command.Register.PLACE) {
        if (known.stream().noneMatch(piece -> piece.from() == Command.Register.PLACE)) {
          remember(id, Command.Register.PLACE, epoch, outcome);
        }
        continue;
      }
      RestoredWrite part = new RestoredWrite(HashRange.of(rows, row), outcome);
      List<RestoredWrite> parts =
          known.stream().filter(RestoredWrite::is).map(RestoredWrite::decode).toList();
      if (parts.stream().noneMatch(other -> other.range().equals(part.range()))) {
        outcomes.add(id, RestoredWrite.LAST_PLACE - parts.size(), epoch, part.encode());
      }
    }
  }

  /** Takes a backup's rows of {@link BackupBlock.Kind#FORGOTTEN_WRITES}. */
  void loadTraces(Batch rows, long epoch) {
    forgotten.load(longs(rows, 2), longs(rows, 3), longs(rows, 4), epoch);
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
    piecesOf(from).forEach(piece -> outcomes.add(to, piece.from(), epoch, piece.bytes()));
    for (OutcomeStore store : answers.values()) {
      store.piecesOf(from, 0).forEach(piece -> store.add(to, piece.from(), epoch, piece.bytes()));
    }
  }

  /**
   * Makes a new token the name's latest. Each is kept as a piece, one place below the last, so that
   * a late copy of an old one is known.
   */
  void claim(WriteId name, long token, long epoch) {
    List<Piece> claims = claimsOf(name);
    if (claims.stream().noneMatch(claim -> claim.bytes().equals(encode(claimed(token))))) {
      int last = claims.isEmpty() ? Command.Register.PLACE : claims.getFirst().from();
      remember(name, last - 1, epoch, claimed(token));
    }
  }

  boolean isClaimedBy(WriteId name, long token) {
    List<Piece> claims = claimsOf(name);
    return !claims.isEmpty() && claims.getFirst().bytes().equals(encode(claimed(token)));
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

  /**
   * The answer to {@link Question.OldUses}, about the epochs before one. A restore does not keep
   * the order of outcomes.
   */
  OptionalLong oldUses(List<WriteId> names, long upgraded, boolean areInOrder) {
    WriteId own = names.getFirst();
    WriteId plain = names.getLast();
    long found = earliestEpoch() < upgraded ? Question.OldUses.OTHERS : 0;
    // Until the upgrade has its epoch, the earlier release's log may not all be applied.
    if (found != 0
        && (upgraded == Long.MAX_VALUE
            || !oldPosts.advance(outcomes.rows(), upgraded, areInOrder))) {
      found |= Question.OldUses.SCANNING;
    } else if (found != 0) {
      found |= oldPosts.tagFor(names);
    }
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
    }
    if ((!plain.equals(own) && forgotten.mayInclude(plain))
        || names.stream().map(Format4Posts::traceOf).anyMatch(forgotten::mayInclude)) {
      // Only format 4 forgot whole epochs, so such a shard has been through it.
      found |= forgotten.through() > 0 ? Question.OldUses.USED : Question.OldUses.PLAIN_FORGOTTEN;
    }
    return found == 0 ? OptionalLong.empty() : OptionalLong.of(found);
  }

  private List<Long> placesBefore(long epoch, WriteId id) {
    List<Long> places = new ArrayList<>();
    outcomes
        .rows()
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
    long rowCount = 0;
    long bytes = 0;
    for (OutcomeRows store : stores()) {
      long weight = store.rows().estimatedWeight();
      rowCount += weight;
      bytes += weight * store.rows().meanRowBytes();
    }
    return sweep.progress(
        rowCount, rowCount > 0 ? bytes / rowCount : outcomes.rows().meanRowBytes());
  }

  /** Nodes differ in how long they remember, so it acts only on a logged record. */
  void forget(Command.Forget forget, long epoch, Numbering numbering, long upgraded) {
    flush(epoch);
    // The replay of an earlier release's record must leave just the traces that it left.
    long postsBefore = forget.spills() ? upgraded : 0;
    // An outcome and its answer have the same hash, so they go together.
    var _ =
        sweep.take(
            forget.arc(),
            forget.through() + 1,
            (arc, times, out) -> {
              for (OutcomeRows store : stores()) {
                List<Batch> found = new ArrayList<>();
                store
                    .rows()
                    .within(times)
                    .scan(
                        arc,
                        out.andThen(rows ->
                            found.add(rows.where(row -> longs(rows, 0)[row] <= forget.through()))));
                found.forEach(old -> remove(store, old, epoch, numbering, postsBefore));
              }
            });
    forgotten.limitTo(forget, epoch, numbering);
    forgotten.flush(epoch);
    if (earliestEpoch() >= upgraded && oldPosts.bytes() > 0) {
      oldPosts = new Format4Posts();
    }
  }

  /** A trace is only a hash of its producer, so the key of an old {@code POST} needs its own. */
  private void remove(
      OutcomeRows store, Batch old, long epoch, Numbering numbering, long postsBefore) {
    boolean isPlain = store.equals(plainOutcomes);
    for (int row = 0; (isPlain || store.equals(outcomes)) && row < old.size(); row++) {
      WriteId name = isPlain ? PlainOutcomes.nameOf(old, row) : OutcomeStore.nameOf(old, row);
      long version = numbering.versionOf(longs(old, 0)[row]);
      forgotten.add(name, version);
      if (longs(old, 0)[row] < postsBefore) {
        Format4Posts.keyOf(name)
            .ifPresent(key -> forgotten.add(Format4Posts.traceOf(key), version));
      }
    }
    store.remove(epoch, old);
  }

  /** Ends an epoch, and says whether it settled any piece. */
  boolean close(long epoch) {
    boolean hasPieces = outcomes.hasOpenPieces() || plainOutcomes.hasOpenPieces();
    flush(epoch);
    recent.trim(epoch);
    return hasPieces;
  }

  private void flush(long epoch) {
    stores().forEach(store -> store.flush(epoch, sweep));
  }

  private List<OutcomeRows> stores() {
    return Lists.concat(List.of(outcomes, plainOutcomes), List.copyOf(answers.values()));
  }

  private List<Piece> piecesOf(WriteId id) {
    List<Piece> pieces = outcomes.piecesOf(id, forgotten.through());
    plainOutcomes.epochOf(id).ifPresent(epoch -> pieces.add(usualPiece(epoch)));
    return pieces;
  }
}
