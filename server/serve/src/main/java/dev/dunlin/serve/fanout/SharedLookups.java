package dev.dunlin.serve.fanout;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Reads filtered subscribers' snapshots as queries, which can use keys and indexes. With neither,
 * each is a scan. So those that differ only in the values of their equalities wait for the read
 * that is under way, and then share the next.
 */
public final class SharedLookups {
  private static final int SHARERS_MAX = 4_096;

  /** The rows of one query version, in the columns that its subscribers see. */
  public record Source(Rel rows, List<Field> fields, int queryVersion) {}

  private record Line(Source source, List<Integer> columns) {}

  private record Lookup(
      Relation relation, Expr where, Selection selection, CompletableFuture<Changes> result) {}

  private final Database database;

  /** A line is present while one of its reads is under way. */
  private final Map<Line, List<Lookup>> waiting = new HashMap<>();

  public SharedLookups(Database database) {
    this.database = database;
  }

  public static boolean canShare(Expr where) {
    return Selection.ofWhole(where).isPresent();
  }

  /**
   * Gives a fresh version of all rows for which the condition is true or fails, and perhaps more.
   * The relation's changes after it are kept, so the caller needs no subscription of its own yet.
   */
  public CompletableFuture<Changes> readShared(Relation relation, Source source, Expr where) {
    Selection selection = Selection.ofWhole(where).orElseThrow();
    Line line = new Line(source, selection.columns());
    Lookup lookup = new Lookup(relation, where, selection, new CompletableFuture<>());
    synchronized (this) {
      if (!waiting.containsKey(line)) {
        Thread.ofVirtual().name("shared lookups").start(() -> serve(line));
      }
      waiting.computeIfAbsent(line, _ -> new ArrayList<>()).add(lookup);
    }
    return lookup.result();
  }

  private void serve(Line line) {
    for (List<Lookup> some = take(line); !some.isEmpty(); some = take(line)) {
      answer(line, some);
    }
  }

  private synchronized List<Lookup> take(Line line) {
    List<Lookup> all = waiting.getOrDefault(line, new ArrayList<>());
    if (all.isEmpty()) {
      waiting.remove(line);
    }
    List<Lookup> first = all.subList(0, Math.min(all.size(), SHARERS_MAX));
    List<Lookup> taken = List.copyOf(first);
    first.clear();
    return taken;
  }

  private void answer(Line line, List<Lookup> lookups) {
    Relation relation = lookups.getFirst().relation();
    try (Subscription keeper = database.subscribe(relation, OptionalLong.empty(), false, 0)) {
      // Its first version has every saved write, and the shards keep the changes from there on.
      long versionMin = keeper.next().join().version();
      Expr any = lookups.size() == 1 ? lookups.getFirst().where() : anyOf(lookups);
      IndexedChanges all = new IndexedChanges(readAlone(line.source(), any, versionMin).join());
      for (Lookup lookup : lookups) {
        lookup.result().complete(all.pick(all.selectedBy(lookup.selection()).toArray()));
      }
    } catch (RuntimeException failure) {
      SqlException error =
          SqlException.of(
              failure instanceof CompletionException
                      && failure.getCause() instanceof RuntimeException cause
                  ? cause
                  : failure);
      int half = lookups.size() / 2;
      if (half > 0
          && List.of(SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(error.state())) {
        // One that asks for too many rows must fail alone.
        answer(line, lookups.subList(0, half));
        answer(line, lookups.subList(half, lookups.size()));
      } else {
        lookups.forEach(lookup -> lookup.result().completeExceptionally(error));
      }
    }
  }

  /** Each column must have one of the values that any of the lookups allows it. */
  private static Expr anyOf(List<Lookup> lookups) {
    Map<Expr, Set<Expr>> valuesByColumn = new LinkedHashMap<>();
    for (Lookup lookup : lookups) {
      for (Expr conjunct : Ops.conjuncts(lookup.where())) {
        List<Expr> operands = ((Expr.Call) conjunct).arguments();
        Expr column =
            operands.stream().filter(Expr.Input.class::isInstance).findAny().orElseThrow();
        valuesByColumn
            .computeIfAbsent(column, _ -> new LinkedHashSet<>(List.of(column)))
            .addAll(operands);
      }
    }
    return Ops.and(
        valuesByColumn.values().stream()
            .<Expr>map(operands -> new Expr.Call(Ops.IN, List.copyOf(operands), Type.BOOLEAN))
            .toList());
  }

  /** Gives a version, from this one on, of the rows for which the condition is true or fails. */
  public CompletableFuture<Changes> readAlone(Source source, Expr where, long versionMin) {
    Rel selected = new Rel.Filter(source.rows(), Ops.trueOrError(where));
    Query query = new Query(selected, source.fields(), List.of(), 0, Long.MAX_VALUE);
    return database
        .read(query.keepingErrors(), versionMin, false)
        .thenApply(answer -> {
          Batch rows = answer.rows();
          List<ChangeOp> ops =
              IntStream.range(0, rows.size())
                  .mapToObj(
                      row -> Marks.isError(rows.worstMark(row)) ? ChangeOp.ERROR : ChangeOp.INSERT)
                  .toList();
          return new Changes(
              answer.version(), source.queryVersion(), ops, ChangeCause.SNAPSHOT, rows, true);
        });
  }
}
