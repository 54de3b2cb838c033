package dev.dunlin.engine.control;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.operators.ErrorCount;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads the finished backfill of a replace before the switch, and refuses the replace if it would
 * turn a working view into errors. That covers a mistake in the query however it is written.
 *
 * <p>Nothing here is stored. After a failover the next owner of the first shard checks again.
 */
public final class ReplaceChecks {
  /** Runs a query at an epoch, over views that may not be live yet. It calls back on the loop. */
  public interface Reader {
    void read(Query query, long epoch, Consumer<Batch> done, Consumer<SqlException> failed);
  }

  private static final long RETRY_MILLIS = 500;

  /** Failures of a read that say nothing about the view's query. */
  private static final Set<String> TRANSIENT =
      Set.of(
          SqlState.VERSION_TOO_OLD,
          SqlState.OUTDATED_PLAN,
          SqlState.UNDEFINED_TABLE,
          SqlState.SUSPENDED,
          SqlState.OVERLOADED,
          SqlState.OUT_OF_MEMORY,
          SqlState.UNAVAILABLE);

  private final Loop clock;
  private final Reader reader;
  private final Consumer<BuildOrder> log;

  /** By the first view of each change. */
  private final Map<RelationId, Check> checks = new HashMap<>();

  ReplaceChecks(Loop clock, Reader reader, Consumer<BuildOrder> log) {
    this.clock = clock;
    this.reader = reader;
    this.log = log;
  }

  /**
   * Says whether a built change may go live, and otherwise takes its check a step further.
   *
   * @param current the epoch that {@code rules} govern, in which the change is built
   */
  boolean hasPassed(ViewChange change, EpochCatalog rules, long current) {
    Check check = checks.computeIfAbsent(change.id(), _ -> new Check(change, rules));
    check.advance(rules, current);
    return check.unchecked.isEmpty();
  }

  /** Forgets the changes that have gone live or were given up. */
  void retain(List<ViewChange> building) {
    checks.keySet().retainAll(building.stream().map(ViewChange::id).toList());
  }

  private final class Check {
    private final ViewChange change;

    private List<Relation.View> unchecked;
    private long nextMillis = Long.MIN_VALUE;

    Check(ViewChange change, EpochCatalog rules) {
      this.change = change;

      unchecked = change.viewsToCheck(rules.catalog());
    }

    void advance(EpochCatalog rules, long epoch) {
      if (unchecked.isEmpty() || clock.nowMillis() < nextMillis) {
        return;
      }
      nextMillis = Long.MAX_VALUE;
      checkNext(rules, epoch);
    }

    private void checkNext(EpochCatalog rules, long epoch) {
      if (unchecked.isEmpty()) {
        return;
      }
      Relation.View view = unchecked.getFirst();
      Relation.View live = change.replacedBy(view).orElseThrow();
      Runnable pass =
          () -> {
            unchecked = unchecked.subList(1, unchecked.size());
            checkNext(rules, epoch);
          };
      count(
          view,
          epoch,
          after -> {
            // A suspended view has nothing to lose.
            if (after.errorRows() == 0 || rules.plan().suspension(live.id()).isPresent()) {
              pass.run();
              return;
            }
            count(
                live,
                epoch,
                before -> {
                  if (breaks(before, after)) {
                    refuse(refusal(view, after));
                  } else {
                    pass.run();
                  }
                });
          });
    }

    private void count(Relation.View view, long epoch, Consumer<ErrorCount> done) {
      reader.read(
          ErrorCount.query(view),
          epoch,
          rows -> done.accept(ErrorCount.of(rows)),
          error -> {
            if (TRANSIENT.contains(error.state())) {
              nextMillis = clock.nowMillis() + RETRY_MILLIS;
            } else {
              refuse(error);
            }
          });
    }

    private void refuse(SqlException error) {
      log.accept(
          new BuildOrder.Refuse(change.id(), error.state(), error.getMessage(), error.detail()));
    }
  }

  /** A view that has some bad input already may still be edited, unless no good row is left. */
  public static boolean breaks(ErrorCount before, ErrorCount after) {
    return before.errorRows() == 0 || (after.goodRows() == 0 && before.goodRows() > 0);
  }

  public static SqlException refusal(Relation.View view, ErrorCount count) {
    return count
        .error()
        .withDetail(
            ("The replace was refused, since view \"%s\" would have an error in %d of its %d rows."
                    + " The last query version goes on. Run the new query as a SELECT to find the"
                    + " cause.")
                .formatted(view.name(), count.errorRows(), count.errorRows() + count.goodRows()));
  }
}
