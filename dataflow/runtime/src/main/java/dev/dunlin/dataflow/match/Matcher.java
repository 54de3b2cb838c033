package dev.dunlin.dataflow.match;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a batch that each of many operators takes, and copies nothing for each of them.
 * Operators of one kind that take the same columns are given one batch, with their own rows in it.
 * Immutable.
 */
public final class Matcher {
  /** An operator takes these columns of the rows that meet all these conditions. */
  public record Path(int operator, int kind, List<Term> conditions, List<Term> columns) {}

  /** Operators that share an input come one after another, each with the very same batch. */
  public interface Sink {
    /** The operator's rows are the first {@code count} of {@code rows}, which is valid only now. */
    void accept(int operator, Batch input, int[] rows, int count);
  }

  /** Takes the places of an operator's rows. */
  public interface Selections {
    void accept(int operator, int[] rows);
  }

  private record Shape(int kind, List<Term> columns) {}

  private record Member(int operator, int filter) {}

  private final Map<Shape, List<Member>> members = new LinkedHashMap<>();
  private final PredicateIndex index;
  private final int[][] operatorsByFilter;

  public Matcher(List<Path> paths) {
    Map<List<Term>, Integer> filters = new LinkedHashMap<>();
    List<List<Integer>> operators = new ArrayList<>();
    for (Path path : paths) {
      int filter = filters.computeIfAbsent(path.conditions(), _ -> filters.size());
      if (filter == operators.size()) {
        operators.add(new ArrayList<>());
      }
      operators.get(filter).add(path.operator());
      members
          .computeIfAbsent(new Shape(path.kind(), path.columns()), _ -> new ArrayList<>())
          .add(new Member(path.operator(), filter));
    }
    index = new PredicateIndex(List.copyOf(filters.keySet()));
    operatorsByFilter =
        operators.stream()
            .map(some -> some.stream().mapToInt(Integer::intValue).toArray())
            .toArray(int[][]::new);
  }

  /** For each row, how many operators take it. */
  public int[] countMatches(Batch batch) {
    int[] counts = new int[batch.size()];
    select(
        batch,
        (_, rows) -> {
          for (int row : rows) {
            counts[row]++;
          }
        });
    return counts;
  }

  /** Gives each operator that takes any rows their places in the batch. */
  public void select(Batch batch, Selections out) {
    index.match(
        batch,
        _ -> true,
        (filter, rows) -> {
          for (int operator : operatorsByFilter[filter]) {
            out.accept(operator, rows);
          }
        });
  }

  /** Gives each operator that is wanted its rows, if it has any. */
  public void match(Batch batch, IntPredicate isWanted, Sink sink) {
    int[] @Nullable [] rowsByFilter = new int[operatorsByFilter.length][];
    index.match(
        batch,
        filter -> anyWanted(operatorsByFilter[filter], isWanted),
        (filter, rows) -> rowsByFilter[filter] = rows);
    Map<Term, Column> evaluated = new HashMap<>();
    List<Member> matched = new ArrayList<>();
    members.forEach((shape, alike) -> {
      matched.clear();
      long matchCount = 0;
      for (Member member : alike) {
        int[] rows = rowsByFilter[member.filter()];
        if (rows != null && isWanted.test(member.operator())) {
          matched.add(member);
          matchCount += rows.length;
        }
      }
      if (matchCount >= batch.size()) {
        Batch input =
            batch.withColumns(
                shape.columns().stream()
                    .map(term -> evaluated.computeIfAbsent(term, _ -> term.evaluate(batch)))
                    .toList());
        for (Member member : matched) {
          int[] rows = requireNonNull(rowsByFilter[member.filter()]);
          sink.accept(member.operator(), input, rows, rows.length);
        }
      } else if (matchCount > 0) {
        giveSparse(batch, shape, matched, rowsByFilter, (int) matchCount, sink);
      }
    });
  }

  /** With fewer matches than rows, the input has just the rows that match, member by member. */
  private static void giveSparse(
      Batch batch,
      Shape shape,
      List<Member> matched,
      int[] @Nullable [] rowsByFilter,
      int matchCount,
      Sink sink) {
    int[] places = new int[matchCount];
    int filled = 0;
    for (Member member : matched) {
      int[] rows = requireNonNull(rowsByFilter[member.filter()]);
      System.arraycopy(rows, 0, places, filled, rows.length);
      filled += rows.length;
    }
    List<Column> columns = new ArrayList<>(shape.columns().size());
    shape.columns().forEach(term -> columns.add(term.evaluate(batch, places)));
    Batch input =
        new Batch(columns, new LongColumn(batch.weights()).gather(places, 0, matchCount).values());
    int first = 0;
    for (Member member : matched) {
      int count = requireNonNull(rowsByFilter[member.filter()]).length;
      for (int row = 0; row < count; row++) {
        places[row] = first + row;
      }
      sink.accept(member.operator(), input, places, count);
      first += count;
    }
  }

  private static boolean anyWanted(int[] operators, IntPredicate isWanted) {
    for (int operator : operators) {
      if (isWanted.test(operator)) {
        return true;
      }
    }
    return false;
  }
}
