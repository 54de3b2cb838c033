package dev.dunlin.sim.client;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Checker;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.ViewSpec;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Scheduler;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What all simulated clients share: the way to the cluster, and whether to keep going. */
final class Users {
  static final String LASTING = ViewSpec.LASTING;

  static final String PASSING = "b";

  /** A node that a client has reached, and the catalog that it found there. */
  record Visit(NodeProcess process, Catalog catalog) {
    Database database() {
      return process.database();
    }

    Statement bind(String sql) {
      return Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(catalog));
    }
  }

  private static final long RETRY_MICROS = 50_000;

  final Checker checker;
  final RandomGenerator random;

  private final Scheduler scheduler;
  private final Cluster cluster;
  private final Map<Long, String> unfinished = new TreeMap<>();

  /** Whether every view of the run is one that {@link ViewSpec} describes. */
  boolean hasViewSpecs = true;

  private long jobs;
  private boolean isWindingDown;
  private long restUntilMicros;

  Users(Scheduler scheduler, Cluster cluster, Checker checker, RandomGenerator random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.checker = checker;
    this.random = random;
  }

  static boolean mayBeDropped(String name, boolean isView) {
    return isView ? ViewSpec.named(name).mayBeDropped() : !name.endsWith("_" + LASTING);
  }

  static boolean mayBeDropped(Relation relation) {
    return mayBeDropped(relation.name(), relation instanceof Relation.View);
  }

  /** Whether an error says only that this node, or the cluster, could not help just now. */
  static boolean isPassing(SqlException error) {
    return List.of(
            SqlState.CONNECTION_FAILURE,
            SqlState.UNAVAILABLE,
            SqlState.OVERLOADED,
            SqlState.OUTCOME_UNKNOWN)
        .contains(error.state());
  }

  boolean isPassingForWrites(SqlException error) {
    return isPassing(error)
        || (error.state().equals(SqlState.DISK_FULL) && cluster.wasEverShortOfDisk());
  }

  /** A build needs disk as a write does. No other definition may be refused for that. */
  boolean isPassingFor(String definition, SqlException error) {
    boolean mayBuild =
        (definition.contains("MATERIALIZED VIEW") || definition.startsWith("CREATE INDEX"))
            && !definition.startsWith("DROP");
    return mayBuild ? isPassingForWrites(error) : isPassing(error);
  }

  static void requireReason(boolean hasReason, String what, SqlException error) {
    if (!hasReason) {
      AssertionError violation =
          Invariant.ERRORS_HAVE_A_REASON.violated(
              "%s failed with %s: %s".formatted(what, error.state(), error.getMessage()));
      violation.initCause(error);
      throw violation;
    }
  }

  List<NodeProcess> processes() {
    return cluster.processes();
  }

  <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  boolean oneIn(int chances) {
    return random.nextInt(chances) == 0;
  }

  void within(long micros, Runnable task) {
    scheduler.after(random.nextLong(micros), task);
  }

  /** Runs {@code task} again and again, with random pauses, until the run winds down. */
  void repeat(long pauseMicros, Runnable task) {
    within(
        pauseMicros,
        () -> {
          if (!isWindingDown) {
            if (scheduler.nowMicros() < restUntilMicros) {
              scheduler.after(
                  restUntilMicros - scheduler.nowMicros(), () -> repeat(pauseMicros, task));
            } else {
              task.run();
              repeat(pauseMicros, task);
            }
          }
        });
  }

  void rest(long micros) {
    restUntilMicros = scheduler.nowMicros() + micros;
  }

  void windDown() {
    isWindingDown = true;
  }

  /** Notes a job that must end before the run can. Returns what to call when it has. */
  Runnable begin(String what) {
    long job = ++jobs;
    unfinished.put(job, what);
    return () -> unfinished.remove(job);
  }

  Collection<String> unfinished() {
    return unfinished.values();
  }

  /** Tries one random node. It may be down, or have no catalog yet. */
  Optional<Visit> visit() {
    return pick(cluster.machines()).process().flatMap(this::tryVisit);
  }

  /** A node that owns no shard has no catalog. */
  Optional<Visit> tryVisit(NodeProcess process) {
    try {
      return Optional.of(visit(process));
    } catch (SqlException error) {
      requireReason(isPassing(error), "asking for the catalog", error);
      return Optional.empty();
    }
  }

  /** A random node of those that serve. There must be one. */
  Visit visitReady() {
    NodeProcess process = pick(processes().stream().filter(NodeProcess::isReady).toList());
    return visit(process);
  }

  Visit visit(NodeProcess process) {
    Catalog catalog = process.database().catalog();
    if (hasViewSpecs) {
      checker.queries().see(catalog);
    }
    return new Visit(process, catalog);
  }

  /** After a pause, tries random nodes until one answers. */
  void revisit(Consumer<Visit> task) {
    within(RETRY_MICROS, () -> visit().ifPresentOrElse(task, () -> revisit(task)));
  }

  /** Calls one of the two at the very moment of the answer, which may be on an engine's thread. */
  <T> void await(
      Visit visit, CompletableFuture<T> answer, Consumer<T> done, Consumer<SqlException> failed) {
    var _ =
        visit
            .process()
            .overConnection(answer)
            .whenComplete((value, failure) -> {
              try {
                if (failure == null) {
                  done.accept(value);
                } else if (failure.getCause() instanceof SqlException error) {
                  checker.tally("calls failed with " + error.state());
                  failed.accept(error);
                } else {
                  throw new AssertionError("a call failed with no SQLSTATE", failure);
                }
              } catch (RuntimeException | AssertionError violation) {
                // A future would swallow it.
                scheduler.abort(violation);
              }
            });
  }
}
