package dev.dunlin.dataflow.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnFiller;
import dev.dunlin.core.LongColumn;
import dev.dunlin.operators.aggregate.Selection;
import dev.dunlin.operators.aggregate.SharedColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch down many paths at once. Each path filters and projects it, and the paths to one
 * destination give one batch between them. Immutable.
 *
 * @param <D> a destination, which is compared by identity
 */
public final class Fanout<D> {
  /** The most rows that are matched at once, which bounds a slice of work. */
  private static final int CHUNK_ROWS = 4096;

  /** A copy takes no further path once it has this many cells. */
  private static final int COPIED_CELLS = 1 << 17;

  /** All the paths to one destination have columns that are held alike. */
  public record Path<D>(
      D destination,
      int operator,
      List<CompiledExpression> conditions,
      List<CompiledExpression> columns) {}

  /** Takes a destination's rows. */
  public interface Sink<D> {
    void accept(D destination, Batch rows);

    /** The same, for a sink that may have no need for a copy of the rows. */
    default void acceptMatches(D destination, Matches matches) {
      matches.forEachBatch(rows -> accept(destination, rows));
    }
  }

  /** The rows of one batch that take the paths to one destination. */
  public interface Matches {
    /** Counts a row once for each path that it takes. */
    int rowCount();

    /** Copies a few paths' rows at a time, since thousands of paths may take each row. */
    void forEachBatch(Consumer<Batch> out);

    /** One for each path that has rows, without so many of its first columns. */
    List<Selection> selections(int skippedColumns);
  }

  private final List<D> destinations;
  private final PredicateIndex index;
  private final Terms terms;
  private final int[][] termsByPath;
  private final int[] operatorByPath;

  /** Paths are numbered by destination, and this has the number after each destination's last. */
  private final int[] pathEnds;

  /** The paths with each distinct filter. */
  private final int[][] pathsByFilter;

  /** Each path's place in the list that was given. */
  private final int[] places;

  /** The places of the paths that are gone, and what serves those that have come since. */
  private final BitSet gone;

  private final @Nullable Fanout<D> added;

  public Fanout(List<Path<D>> paths) {
    destinations = new ArrayList<>();
    places = new int[paths.size()];
    operatorByPath = new int[paths.size()];
    gone = new BitSet(0);
    added = null;
    IdentityHashMap<D, List<Integer>> byDestination = new IdentityHashMap<>();
    for (int place = 0; place < paths.size(); place++) {
      Path<D> path = paths.get(place);
      if (!byDestination.containsKey(path.destination())) {
        destinations.add(path.destination());
      }
      byDestination.computeIfAbsent(path.destination(), _ -> new ArrayList<>()).add(place);
    }
    pathEnds = new int[destinations.size()];
    termsByPath = new int[paths.size()][];
    Map<CompiledExpression, Integer> termNumbers = new LinkedHashMap<>();
    Map<List<CompiledExpression>, List<Integer>> filters = new LinkedHashMap<>();
    int number = 0;
    for (int destination = 0; destination < pathEnds.length; destination++) {
      for (int place : requireNonNull(byDestination.get(destinations.get(destination)))) {
        Path<D> path = paths.get(place);
        places[number] = place;
        operatorByPath[number] = path.operator();
        filters.computeIfAbsent(path.conditions(), _ -> new ArrayList<>()).add(number);
        termsByPath[number++] =
            path.columns().stream()
                .mapToInt(compiledExpression ->
                    termNumbers.computeIfAbsent(compiledExpression, _ -> termNumbers.size()))
                .toArray();
      }
      pathEnds[destination] = number;
    }
    terms = new Terms(List.copyOf(termNumbers.keySet()), termsByPath);
    index = new PredicateIndex(List.copyOf(filters.keySet()));
    pathsByFilter =
        filters.values().stream()
            .map(group -> group.stream().mapToInt(Integer::intValue).toArray())
            .toArray(int[][]::new);
  }

  private Fanout(Fanout<D> base, BitSet gone, @Nullable Fanout<D> added) {
    destinations = base.destinations;
    index = base.index;
    terms = base.terms;
    termsByPath = base.termsByPath;
    operatorByPath = base.operatorByPath;
    pathEnds = base.pathEnds;
    pathsByFilter = base.pathsByFilter;
    places = base.places;
    this.gone = gone;
    this.added = added;
  }

  /**
   * The paths that it was compiled for, less those at some places, and with those of another.
   * Nothing is compiled, and a destination may then get two batches.
   */
  public Fanout<D> patched(BitSet gonePlaces, @Nullable Fanout<D> more) {
    return new Fanout<>(this, gonePlaces, more);
  }

  /** Where the chunk that starts at a row ends. A batch's chunks are about equally long. */
  public static int endOfChunk(Batch batch, int from) {
    int left = batch.size() - from;
    return from + Math.ceilDiv(left, Math.max(1, Math.ceilDiv(left, CHUNK_ROWS)));
  }

  public void send(Batch batch, Sink<D> sink) {
    for (int from = 0, to; from < batch.size(); from = to) {
      to = endOfChunk(batch, from);
      match(batch.slice(from, to), _ -> true, sink::acceptMatches);
    }
  }

  /** Matches a whole batch at once, with the paths of only some operators. */
  public void match(Batch batch, IntPredicate isWanted, BiConsumer<D, Matches> out) {
    if (added != null) {
      added.match(batch, isWanted, out);
    }
    new Pass(batch).run(isWanted, out);
  }

  /** For each row, how many paths it takes. */
  public int[] countMatches(Batch batch) {
    int[] counts = added == null ? new int[batch.size()] : added.countMatches(batch);
    forEachPath(
        batch,
        _ -> true,
        (_, rows) -> {
          for (int row : rows) {
            counts[row]++;
          }
        });
    return counts;
  }

  /** Gives the number and the rows of each wanted path that has any. */
  private void forEachPath(Batch batch, IntPredicate isWanted, PredicateIndex.Matches out) {
    IntPredicate isOpen = path -> isWanted.test(operatorByPath[path]) && !gone.get(places[path]);
    index.match(
        batch,
        filter -> {
          for (int path : pathsByFilter[filter]) {
            if (isOpen.test(path)) {
              return true;
            }
          }
          return false;
        },
        (filter, rows) -> {
          for (int path : pathsByFilter[filter]) {
            if (isOpen.test(path)) {
              out.accept(path, rows);
            }
          }
        });
  }

  /** One batch's way through. As {@link Matches}, it has the paths of the destination in hand. */
  private final class Pass implements Matches {
    private final Batch batch;
    private final SharedColumn weights;
    private final int[][] rowsByPath = new int[termsByPath.length][];
    private final @Nullable SharedColumn[] evaluated = new SharedColumn[terms.count()];
    private final IntArrayList paths = new IntArrayList();
    private int rowCount;

    Pass(Batch batch) {
      this.batch = batch;
      weights = SharedColumn.whole(new LongColumn(batch.weights()));
    }

    void run(IntPredicate isWanted, BiConsumer<D, Matches> out) {
      BitSet matched = new BitSet(termsByPath.length);
      forEachPath(
          batch,
          isWanted,
          (path, rows) -> {
            matched.set(path);
            rowsByPath[path] = rows;
          });
      int path = matched.nextSetBit(0);
      for (int destination = 0; path >= 0; destination++) {
        paths.elementsCount = 0;
        rowCount = 0;
        for (; path >= 0 && path < pathEnds[destination]; path = matched.nextSetBit(path + 1)) {
          paths.add(path);
          rowCount += rowsByPath[path].length;
        }
        if (rowCount > 0) {
          out.accept(destinations.get(destination), this);
        }
      }
    }

    @Override
    public int rowCount() {
      return rowCount;
    }

    @Override
    public void forEachBatch(Consumer<Batch> out) {
      int width = termsByPath[paths.get(0)].length + 1;
      for (int from = 0, to = 0; from < paths.size(); from = to) {
        int size = 0;
        while (to < paths.size() && size < Math.ceilDiv(COPIED_CELLS, width)) {
          size += rowsByPath[paths.get(to++)].length;
        }
        out.accept(copy(from, to, size));
      }
    }

    private Batch copy(int from, int to, int size) {
      int[] firstTerms = termsByPath[paths.get(from)];
      List<Column> columns = new ArrayList<>(firstTerms.length);
      if (to - from == 1 && size == batch.size()) {
        for (int term : firstTerms) {
          columns.add(whole(term).column());
        }
        return batch.withColumns(columns);
      }
      for (int place = 0; place < firstTerms.length; place++) {
        ColumnFiller filler = new ColumnFiller(terms.isHeldAsLong(firstTerms[place]), size);
        for (int at = from; at < to; at++) {
          fill(filler, termsByPath[paths.get(at)][place], rowsByPath[paths.get(at)]);
        }
        columns.add(filler.column());
      }
      ColumnFiller filler = new ColumnFiller(true, size);
      for (int at = from; at < to; at++) {
        int[] rows = rowsByPath[paths.get(at)];
        filler.gather(weights.column(), rows, 0, rows.length);
      }
      return new Batch(columns, ((LongColumn) filler.column()).values());
    }

    @Override
    public List<Selection> selections(int skippedColumns) {
      List<Selection> selections = new ArrayList<>(paths.size());
      for (int at = 0; at < paths.size(); at++) {
        int path = paths.get(at);
        int[] rows = rowsByPath[path];
        SharedColumn[] columns = new SharedColumn[termsByPath[path].length - skippedColumns];
        for (int place = 0; place < columns.length; place++) {
          int term = termsByPath[path][skippedColumns + place];
          columns[place] =
              isCheaperOnSome(term, rows)
                  ? SharedColumn.selected(terms.evaluate(term, batch, rows))
                  : whole(term);
        }
        selections.add(new Selection(operatorByPath[path], columns, weights, rows));
      }
      return selections;
    }

    private void fill(ColumnFiller filler, int term, int[] rows) {
      if (terms.isConstant(term)) {
        terms.repeat(term, rows.length, filler);
      } else if (!terms.isInput(term) && isCheaperOnSome(term, rows)) {
        filler.append(terms.evaluate(term, batch, rows));
      } else {
        filler.gather(whole(term).column(), rows, 0, rows.length);
      }
    }

    private boolean isCheaperOnSome(int term, int[] rows) {
      return evaluated[term] == null
          && CompiledExpression.isCheaperOnSome(rows.length, terms.userCount(term), batch);
    }

    private SharedColumn whole(int term) {
      SharedColumn column = evaluated[term];
      if (column == null) {
        column = SharedColumn.whole(terms.evaluate(term, batch));
        evaluated[term] = column;
      }
      return column;
    }
  }
}
