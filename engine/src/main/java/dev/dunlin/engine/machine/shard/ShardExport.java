package dev.dunlin.engine.machine.shard;

import static dev.dunlin.engine.machine.shard.OutcomeStore.longs;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.protocol.BackupBlock.Kind;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.shard.OutcomeStore.Piece;
import dev.dunlin.plan.Violations;
import dev.dunlin.segment.ByteSource;
import dev.dunlin.segment.Directory;
import dev.dunlin.segment.Excerpt;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.segment.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Says which of a shard's stores a backup has, and turns their saved segments into the blocks of a
 * restore. One thread uses it, on a node or in the command.
 */
public final class ShardExport {
  /** Each read touches a block of every run at both of its ends, so shorter ones waste work. */
  private static final int ARC_ROWS = 32_768;

  /** A block is one logged command of a restore. */
  private static final long BLOCK_BYTES = 1 << 20;

  /** Packed lengths tell little of unpacked ones, so a read counts what it really holds. */
  private static final long READ_BYTES_MAX = 16 << 20;

  private static final long INDEX_BYTES_MAX = 4 << 20;

  /** Ends the read of an arc, which is then read in halves. */
  private static final class TooManyRows extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final HashRange range;
  private final SegmentManifest files;
  private final LsmTree state;

  /** Takes the bytes of each of the shard's segments. */
  public ShardExport(Backups.HeldShard shard, List<? extends ByteSource> bytes) {
    List<Segment> segments = new ArrayList<>();
    for (Backups.HeldSegment held : shard.segments()) {
      ByteSource source = bytes.get(segments.size());
      Directory directory = Directory.read(source, held.length(), held.directoryLength());
      segments.add(new Segment(source, directory, held.isMixed()));
    }
    files = new SegmentManifest(shard.cut(), segments, () -> {});
    range = shard.range();
    state = new LsmTree(range::holds, SegmentSettings.DEFAULT);
    state.limitCache(INDEX_BYTES_MAX);
    state.startFrom(files);
  }

  /** What a backup has of some segments. */
  public static List<Excerpt> excerpts(SegmentManifest files, Backups.Scope scope) {
    Set<Integer> tables = Set.copyOf(scope.tables());
    Set<Integer> dropped = Set.copyOf(scope.droppedSources());
    LongPredicate isSaved =
        store -> {
          int owner = (int) Store.idOf(store);
          return kindOf(store)
              .map(kind ->
                  switch (kind) {
                    case ROWS, TOMBSTONES, KEY_ORDER -> tables.contains(owner);
                    case SOURCE_POSITIONS -> !dropped.contains(owner);
                    case WRITES, FORGOTTEN_WRITES -> true;
                  })
              .orElse(Store.ANSWERS.has(store));
        };
    return files.segments().stream()
        .map(segment -> new Excerpt(segment, isSaved))
        .filter(excerpt -> !excerpt.isEmpty())
        .toList();
  }

  /** Every replica's segments give the same rows. It holds only a few blocks at a time. */
  public void forEachBlock(Consumer<BackupBlock> out) {
    for (long store : files.stores()) {
      if (kindOf(store).isPresent()) {
        long arcs = isKeyed(store) ? 1 + rowsOf(store).scanCostRows() / ARC_ROWS : 1;
        for (long arc = 0; arc < arcs; arc++) {
          export(store, new Arc(Arc.TURN * arc / arcs, Arc.TURN * (arc + 1) / arcs), out);
        }
      }
    }
  }

  private void export(long store, Arc arc, Consumer<BackupBlock> out) {
    List<BackupBlock> blocks;
    try {
      blocks = read(store, arc);
    } catch (TooManyRows _) {
      long middle = (arc.from() + arc.to()) / 2;
      export(store, new Arc(arc.from(), middle), out);
      export(store, new Arc(middle, arc.to()), out);
      return;
    }
    blocks.forEach(out);
  }

  private List<BackupBlock> read(long store, Arc arc) {
    Kind kind = kindOf(store).orElseThrow();
    LongConsumer charge = limitFor(store, arc);
    List<Batch> parts = new ArrayList<>();
    rowsOf(store)
        .scan(
            arc,
            part -> {
              charge.accept(RowBytes.of(part));
              parts.add(part);
            });
    if (parts.isEmpty()) {
      return List.of();
    }
    Batch stored = Batch.concat(parts);
    Batch rows =
        switch (kind) {
          case ROWS, TOMBSTONES -> stored;
          case KEY_ORDER ->
              KeyOrder.forBackup(
                  stored, store, state.open(store, files.layoutOf(store).orElseThrow()));
          case WRITES ->
              Store.PLAIN_OUTCOMES.has(store) ? plainWrites(stored) : writes(stored, charge);
          case FORGOTTEN_WRITES -> traces(stored, Store.of(store));
          case SOURCE_POSITIONS -> positions(stored, Store.of(store));
        };
    List<BackupBlock> blocks = new ArrayList<>();
    for (int from = 0, to; from < rows.size(); from = to) {
      to = RowBytes.endOfRun(rows, from, BLOCK_BYTES);
      blocks.add(BackupBlock.of(kind, (int) Store.idOf(store), rows.slice(from, to)));
    }
    return blocks;
  }

  /** What lies on one point of the circle cannot be read in parts. */
  private LongConsumer limitFor(long store, Arc arc) {
    boolean isDivisible = arc.to() - arc.from() > 1 && isKeyed(store);
    AtomicLong held = new AtomicLong();
    return bytes -> {
      if (held.addAndGet(bytes) > READ_BYTES_MAX && isDivisible) {
        throw new TooManyRows();
      }
    };
  }

  /** The rows of a store with no key all lie on one point of the circle. */
  private boolean isKeyed(long store) {
    return files.layoutOf(store).filter(layout -> !layout.key().isEmpty()).isPresent();
  }

  /** A new kind of store must be given its place here. */
  private static Optional<Kind> kindOf(long store) {
    if (CatalogHistory.isOfNotices(store)) {
      return Optional.empty();
    }
    return switch (Store.of(store)) {
      case TABLE -> Optional.of(Kind.ROWS);
      case TOMBSTONES -> Optional.of(Kind.TOMBSTONES);
      case OUTCOMES, PLAIN_OUTCOMES -> Optional.of(Kind.WRITES);
      case FORGOTTEN, SPILLED_TRACES -> Optional.of(Kind.FORGOTTEN_WRITES);
      case SOURCE_PLACES, RESTORED_PLACES -> Optional.of(Kind.SOURCE_POSITIONS);
      case KEY_ORDER -> Optional.of(Kind.KEY_ORDER);
      // Answers are read along with their outcomes. A restored cluster makes the others anew.
      case ANSWERS,
          OPERATOR,
          HISTORY,
          CHANGES,
          CLOCK,
          DATES,
          OVERTAKEN,
          WIDTHS,
          KEY_TIES,
          KEY_LOSERS ->
          Optional.empty();
    };
  }

  private Snapshot rowsOf(long store) {
    return state.open(store, files.layoutOf(store).orElseThrow()).latest();
  }

  private Batch writes(Batch stored, LongConsumer charge) {
    Set<WriteId> names = new LinkedHashSet<>();
    for (int row = 0; row < stored.size(); row++) {
      WriteId name = OutcomeStore.nameOf(stored, row);
      if (mayBeRepeated(name)) {
        names.add(name);
      }
    }
    OutcomeStore outcomes = new OutcomeStore(state, Store.OUTCOMES.number(0));
    BatchBuilder rows = new BatchBuilder(BackupBlock.WRITE_TYPES, names.size());
    names.forEach(name -> charge.accept(addWrite(name, outcomes.piecesOf(name, 0), rows)));
    return rows.build();
  }

  private Batch plainWrites(Batch stored) {
    BatchBuilder rows = new BatchBuilder(BackupBlock.WRITE_TYPES, stored.size());
    for (int row = 0; row < stored.size(); row++) {
      WriteId name = PlainOutcomes.nameOf(stored, row);
      if (mayBeRepeated(name)) {
        addWrite(name, List.of(DeduplicationStore.usualPiece(longs(stored, 0)[row])), rows);
      }
    }
    return rows.build();
  }

  private static boolean mayBeRepeated(WriteId name) {
    return !name.isOfGateway() && !StagingTables.isOwnName(name);
  }

  /**
   * Claims are left out: they only fence tries that ran in this cluster. Gives the outcomes'
   * length.
   */
  private long addWrite(WriteId name, List<Piece> pieces, BatchBuilder rows) {
    List<RestoredWrite> parts = new ArrayList<>();
    List<Piece> own = new ArrayList<>();
    long bytes = 0;
    for (Piece piece : pieces) {
      if (RestoredWrite.is(piece)) {
        parts.add(RestoredWrite.decode(piece));
      } else if (piece.from() >= 0) {
        own.add(piece);
      } else if (piece.from() == Command.Register.PLACE && range.holds(name.hash())) {
        HashRange home = new HashRange(name.hash(), name.hash());
        Outcome whole = DeduplicationStore.withRows(outcomeOf(name, piece), name, this::answersOf);
        byte[] outcome = WireWriter.encode(whole::write);
        addWrite(name, Command.Register.PLACE, home, new Bytes(outcome), rows);
        bytes += outcome.length;
      }
    }
    if (!own.isEmpty()) {
      own.sort(Comparator.comparingInt(Piece::from));
      parts.add(
          RestoredWrite.join(
              range,
              own.stream().map(Piece::from).toList(),
              own.stream().map(piece -> outcomeOf(name, piece)).toList()));
    }
    for (RestoredWrite whole : parts) {
      RestoredWrite part = whole.within(range);
      if (!part.range().isEmpty()) {
        byte[] outcome = WireWriter.encode(part.outcome()::write);
        addWrite(name, 0, part.range(), new Bytes(outcome), rows);
        bytes += outcome.length;
      }
    }
    return bytes;
  }

  private static void addWrite(
      WriteId name, long place, HashRange range, Bytes outcome, BatchBuilder rows) {
    rows.add(1, range.first(), range.last(), name.producer(), name.sequence(), place, outcome);
  }

  private OutcomeStore answersOf(RelationId table) {
    return new OutcomeStore(state, Store.ANSWERS.number(table.number()));
  }

  private Outcome outcomeOf(WriteId name, Piece piece) {
    return DeduplicationStore.tableOf(piece)
        .map(this::answersOf)
        .map(answers -> answers.piecesOf(name, 0))
        .orElse(List.of(piece))
        .stream()
        .filter(answer -> answer.from() == piece.from())
        .map(answer -> Outcome.read(new WireReader(answer.bytes().array())))
        .findAny()
        .orElseGet(() -> new Outcome.Rejected(Violations.dropped()));
  }

  private Batch traces(Batch stored, Store kind) {
    BatchBuilder rows = new BatchBuilder(BackupBlock.FORGOTTEN_TYPES, stored.size());
    int first = kind == Store.FORGOTTEN ? 1 : 0;
    for (int row = 0; row < stored.size(); row++) {
      long producer = longs(stored, first)[row];
      long limit =
          kind == Store.FORGOTTEN
              ? Forgotten.limitOf(longs(stored, 0)[row], producer)
              : Forgotten.PRODUCER_LIMIT;
      if (stored.weights()[row] > 0) {
        rows.add(1, range.first(), range.last(), limit, producer, longs(stored, first + 1)[row]);
      }
    }
    return rows.build();
  }

  private Batch positions(Batch stored, Store kind) {
    BatchBuilder rows = new BatchBuilder(BackupBlock.POSITION_TYPES, stored.size());
    for (int row = 0; row < stored.size(); row++) {
      if (kind == Store.SOURCE_PLACES) {
        rows.add(1, range.first(), range.last(), longs(stored, 0)[row], stored.weights()[row]);
        continue;
      }
      HashRange common = HashRange.of(stored, row).intersect(range);
      if (!common.isEmpty()) {
        rows.add(1, common.first(), common.last(), longs(stored, 2)[row], longs(stored, 3)[row]);
      }
    }
    return rows.build();
  }
}
