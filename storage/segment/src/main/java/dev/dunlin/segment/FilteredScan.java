package dev.dunlin.segment;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.meter.MeterHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A scan that decodes only some columns of the rows that pass a test, and does not sort them. It
 * gives each row once, in no order, and none that has cancelled out.
 *
 * <p>A store is a sum, so each run can be filtered by itself. Only retractions have to meet their
 * rows, and those are few. So each <em>stretch</em> of the circle first notes the keys of its
 * retractions. Rows with those keys are <em>contested</em>, and are folded at the stretch's end.
 * All others are given as they lie in their blocks.
 */
public final class FilteredScan {
  /** Each stretch turns to every run, so a long scan takes longer ones. */
  private static final int STRETCH_STEPS = 8;

  /** Among hundreds of runs they are longer still, or each run would give less than a block. */
  private static final int STRETCH_BLOCKS_OF_A_RUN = 4;

  private static final int STRETCH_GROWTH = 8;

  /** The blocks of a stretch take about this part of a memtable, at most. */
  private static final int STRETCH_PART = 2;

  /**
   * A key that is often updated has two states in every run, so rows this wide are folded first.
   */
  private static final long WIDE_ROW_BYTES = 2 << 10;

  /** For each row of a stretch. A key that is taken for contested only costs time. */
  private static final int CONTESTED_BITS_FOR_A_ROW = 2;

  private final Sources sources;
  private final ScanFilter filter;
  private final SegmentSettings settings;
  private final boolean hasWideRows;

  /** The wanted columns, and then the rest of the key. */
  private final List<Integer> decoded;

  private final List<Integer> keyPlaces;
  private final Deque<Gathering> chunks = new ArrayDeque<>();
  private final Deque<Batch> batches = new ArrayDeque<>();
  private final List<Batch> contested = new ArrayList<>();
  private List<RunScan> runs = List.of();
  private long[] contestedKeys = {};
  private boolean hasRetractions;
  private int stretchRows;

  // Points of the circle, which count on past a turn.
  private final long end;

  private long stretchEnd;

  FilteredScan(Sources sources, Arc arc, ScanFilter filter, SegmentSettings settings) {
    check(sources.layout().sumCount() == 0, "sums cannot be filtered before they are added up");
    this.sources = sources;
    this.filter = filter;
    this.settings = settings;
    decoded = Lists.concat(filter.columns(), sources.layout().key()).stream().distinct().toList();
    keyPlaces = sources.layout().key().stream().map(decoded::indexOf).toList();
    hasWideRows =
        sources.runs().stream()
            .anyMatch(run -> run.info.length() > run.info.rowCount() * WIDE_ROW_BYTES);

    stretchEnd = arc.from();
    end = arc.from() + Math.clamp(arc.to() - arc.from(), 0, Arc.TURN);
  }

  /** Looks at a few thousand rows, gives at most one batch, and says whether more may be left. */
  public boolean advance(Consumer<Batch> out) {
    if (isBetweenStretches() && stretchEnd < end) {
      beginStretch();
    }
    Batch rows = null;
    if (!chunks.isEmpty()) {
      Gathering chunk = chunks.removeFirst();
      if (!filter.tested().isEmpty()) {
        chunk.keep(filter.test().apply(chunk.toColumns(filter.tested())));
      }
      rows = chunk.rowCount() == 0 ? null : uncontested(chunk.toColumns(decoded));
    } else if (!batches.isEmpty()) {
      Batch passed = filter.passing(batches.removeFirst());
      rows = uncontested(passed.withColumns(passed.columns(decoded)));
    } else if (!contested.isEmpty()) {
      rows = Folding.consolidate(Batch.concat(contested));
      contested.clear();
    }
    if (rows != null && !rows.isEmpty()) {
      out.accept(rows.withColumns(0, filter.columns().size()));
    }
    return !isBetweenStretches() || stretchEnd < end;
  }

  private boolean isBetweenStretches() {
    return chunks.isEmpty() && batches.isEmpty() && contested.isEmpty();
  }

  private void beginStretch() {
    long from = Positions.first(stretchEnd);
    if (from == 0 || stretchRows == 0) {
      runs = sources.runs().stream().map(run -> new RunScan(run, from)).toList();
    }
    stretchRows = nextStretchRows();
    // All rows of a key are in one stretch. Hashes are even, so a share of the circle bounds it
    // too.
    long points =
        Math.max(
            1,
            Math.min(
                (sources.stepEnd(from, stretchRows) - from) / Positions.KEY_SPAN,
                Arc.TURN * stretchRows / (1 + sources.rowCount())));
    points = Math.min(points, end - stretchEnd);
    stretchEnd += points;
    long to = from + points * Positions.KEY_SPAN;
    hasRetractions = false;
    if (hasWideRows) {
      Batch folded = sources.gather(from, to).toBatch(from, to);
      batches.addAll(folded == null ? List.of() : List.of(folded));
      return;
    }
    runs.forEach(scan -> scan.prefetch(to));
    for (RunScan scan : runs) {
      MeterHost.current().yieldIfDue();
      scan.readTo(to, (block, fromRow, toRow) -> add(scan.run, block, fromRow, toRow));
    }
    chunks.removeIf(chunk -> chunk.rowCount() == 0);
    List<Batch> recent = new ArrayList<>();
    for (RecentRows source : sources.recents()) {
      source.read(
          from,
          to,
          sources.version(),
          sources.layout().timeColumn(),
          sources.times(),
          rows ->
              recent.add(
                  sources.layout().select(sources.cutoffs().kept(source, rows), sources.times())));
    }
    addRecent(recent);
  }

  /** The first is short, for a reader that wants only a few rows. */
  private int nextStretchRows() {
    long rowBytes = 1 + sources.runs().length() / Math.max(1, sources.runs().rowCount());
    long wanted =
        Math.max(
            (long) STRETCH_STEPS * settings.stepRows(),
            (long) STRETCH_BLOCKS_OF_A_RUN * settings.blockRows() * sources.runs().size());
    long most = Math.min(wanted, settings.memtableBytes() / STRETCH_PART / rowBytes);
    return (int)
        Math.max(
            settings.stepRows(),
            hasWideRows ? 0 : Math.min((long) STRETCH_GROWTH * stretchRows, most));
  }

  private void add(Run run, Block block, int from, int to) {
    if (chunks.isEmpty() || chunks.getLast().rowCount() >= settings.stepRows() / 2) {
      chunks.add(new Gathering(sources.layout(), sources.times(), sources.cutoffs()));
    }
    chunks.getLast().add(run, block, from, to);
    if (run.info.negativeRows() > 0) {
      block.forEachRetraction(from, to, row -> contest(block.keyHash(row)));
    }
  }

  private void addRecent(List<Batch> recent) {
    recent.removeIf(Batch::isEmpty);
    if (recent.isEmpty()) {
      return;
    }
    Batch rows = Batch.concat(recent);
    if (rows.hasDeletes()) {
      Arrays.stream(sources.layout().keyHashes(rows.where(row -> rows.weights()[row] < 0)))
          .forEach(this::contest);
    }
    batches.add(rows);
  }

  private void contest(long keyHash) {
    if (!hasRetractions) {
      hasRetractions = true;
      int words = Math.ceilDiv(CONTESTED_BITS_FOR_A_ROW * stretchRows, Long.SIZE);
      contestedKeys = new long[2 * Integer.highestOneBit(words)];
    }
    contestedKeys[wordOf(keyHash)] |= 1L << keyHash;
  }

  /** The rows of one stretch differ only in the lowest bits of their points. */
  private int wordOf(long keyHash) {
    return (int) (keyHash >>> Integer.numberOfTrailingZeros(Long.SIZE))
        & (contestedKeys.length - 1);
  }

  /** Puts the others aside. */
  private Batch uncontested(Batch rows) {
    if (!hasRetractions) {
      return rows;
    }
    long[] hashes = Hashing.hash(rows.columns(keyPlaces), rows.size());
    // The uncontested rows fill it from the start, and the others from the end.
    int[] order = new int[rows.size()];
    int freeCount = 0;
    for (int row = 0, firstContested = order.length; row < order.length; row++) {
      int isContested = (int) (contestedKeys[wordOf(hashes[row])] >>> hashes[row]) & 1;
      order[freeCount] = row;
      order[firstContested - 1] = row;
      freeCount += 1 - isContested;
      firstContested -= isContested;
    }
    if (freeCount == order.length) {
      return rows;
    }
    contested.add(rows.gather(order, freeCount, order.length));
    return rows.withColumns(0, filter.columns().size()).gather(order, 0, freeCount);
  }
}
