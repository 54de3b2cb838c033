package dev.dunlin.dataflow.match;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch down many paths at once. Each path filters and projects it, and the paths to one
 * destination give one batch between them. Immutable.
 *
 * @param <D> a destination, which is compared by identity
 */
public final class Fanout<D> {
  /** The most rows that are matched at once, which keeps the row sets in the processor's cache. */
  public static final int CHUNK_ROWS = 1024;

  /** All the paths to one destination have columns that are held alike. */
  public record Path<D>(D destination, List<Term> conditions, List<Term> columns) {}

  /** Takes a destination's rows. */
  public interface Sink<D> {
    void accept(D destination, Batch rows);
  }

  private final List<D> destinations;
  private final PredicateIndex index;
  private final Term[] terms;
  private final int[] usersByTerm;
  private final int[][] termsByPath;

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
    Map<Term, Integer> termNumbers = new LinkedHashMap<>();
    Map<List<Term>, List<Integer>> filters = new LinkedHashMap<>();
    int number = 0;
    for (int destination = 0; destination < pathEnds.length; destination++) {
      for (int place : requireNonNull(byDestination.get(destinations.get(destination)))) {
        Path<D> path = paths.get(place);
        places[number] = place;
        filters.computeIfAbsent(path.conditions(), _ -> new ArrayList<>()).add(number);
        termsByPath[number++] =
            path.columns().stream()
                .mapToInt(term -> termNumbers.computeIfAbsent(term, _ -> termNumbers.size()))
                .toArray();
      }
      pathEnds[destination] = number;
    }
    terms = termNumbers.keySet().toArray(Term[]::new);
    usersByTerm = new int[terms.length];
    Arrays.stream(termsByPath).flatMapToInt(Arrays::stream).forEach(term -> usersByTerm[term]++);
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
    usersByTerm = base.usersByTerm;
    termsByPath = base.termsByPath;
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

  public void send(Batch batch, Sink<D> sink) {
    if (added != null) {
      added.send(batch, sink);
    }
    for (int from = 0; from < batch.size(); from += CHUNK_ROWS) {
      new Pass(batch.slice(from, Math.min(from + CHUNK_ROWS, batch.size()))).run(sink);
    }
  }

  /** One chunk's way through. */
  private final class Pass {
    private final Batch batch;
    private final BitSet matched = new BitSet(termsByPath.length);
    private final int[][] rowsByPath = new int[termsByPath.length][];
    private final @Nullable Column[] evaluated = new Column[terms.length];

    Pass(Batch batch) {
      this.batch = batch;
    }

    void run(Sink<D> sink) {
      index.match(
          batch,
          _ -> true,
          (filter, rows) -> {
            for (int path : pathsByFilter[filter]) {
              matched.set(path, !gone.get(places[path]));
              rowsByPath[path] = rows;
            }
          });
      int[] paths = new int[matched.cardinality()];
      int path = matched.nextSetBit(0);
      for (int destination = 0; path >= 0; destination++) {
        int count = 0;
        for (; path >= 0 && path < pathEnds[destination]; path = matched.nextSetBit(path + 1)) {
          paths[count++] = path;
        }
        if (count > 0) {
          boolean whole = count == 1 && rowsByPath[paths[0]].length == batch.size();
          sink.accept(
              destinations.get(destination), whole ? project(paths[0]) : gather(paths, count));
        }
      }
    }

    private Batch project(int path) {
      List<Column> columns = new ArrayList<>(termsByPath[path].length);
      for (int term : termsByPath[path]) {
        columns.add(evaluate(term));
      }
      return batch.withColumns(columns);
    }

    private Batch gather(int[] paths, int count) {
      int size = 0;
      for (int i = 0; i < count; i++) {
        size += rowsByPath[paths[i]].length;
      }
      int[] firstTerms = termsByPath[paths[0]];
      List<Column> columns = new ArrayList<>(firstTerms.length);
      for (int place = 0; place < firstTerms.length; place++) {
        ColumnFiller filler =
            new ColumnFiller(terms[firstTerms[place]].expression().type().heldAsLong(), size);
        for (int i = 0; i < count; i++) {
          fill(filler, termsByPath[paths[i]][place], rowsByPath[paths[i]]);
        }
        columns.add(filler.column());
      }
      ColumnFiller weights = new ColumnFiller(true, size);
      Column allWeights = new LongColumn(batch.weights());
      for (int i = 0; i < count; i++) {
        weights.gather(allWeights, rowsByPath[paths[i]]);
      }
      return new Batch(columns, ((LongColumn) weights.column()).values());
    }

    private void fill(ColumnFiller filler, int term, int[] rows) {
      Expr expression = terms[term].expression();
      if (expression instanceof Expr.Literal literal) {
        filler.repeat(literal.cell(), rows.length);
      } else if (expression instanceof Expr.Call
          && Term.isCheaperOnSome(rows.length, usersByTerm[term], batch)) {
        Column own = terms[term].evaluate(batch, rows);
        filler.gather(own, RowSets.rows(RowSets.all(rows.length)));
      } else {
        filler.gather(evaluate(term), rows);
      }
    }

    private Column evaluate(int term) {
      Column column = evaluated[term];
      if (column == null) {
        column = terms[term].evaluate(batch);
        evaluated[term] = column;
      }
      return column;
    }
  }
}
