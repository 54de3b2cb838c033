package dev.dunlin.bench.analyst;

import dev.dunlin.bench.check.AskedQuery;
import dev.dunlin.bench.churn.Churn;
import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.core.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Leaves the load alone for a while, then runs queries and changes one after another, and then lets
 * the faults come. Each is an event of the run, so the report says what others saw meanwhile.
 */
public final class Analyst implements FaultSource {
  /** The event before the first task. */
  public static final String STEADY = "steady";

  /** A task's event lasts this much longer, for the backlog that it may leave. */
  private static final Duration REST = Duration.ofSeconds(3);

  /**
   * What the analyst is to do.
   *
   * @param patience after this long, a task has failed
   * @param nodes absent if they are not this command's to kill
   */
  public record Plan(List<Task> tasks, Duration patience, Optional<Churn.Nodes> nodes) {
    public Plan withNodes(Churn.Nodes local) {
      return new Plan(tasks, patience, Optional.of(local));
    }
  }

  /** How long a task took, or took to fail. */
  public record Outcome(Task task, Duration time, Optional<String> failure) {}

  private final Plan plan;
  private final Duration steady;
  private final Desk desk;
  private final FaultSource faults;
  private final Consumer<String> log;
  private final List<Mark> marks = new CopyOnWriteArrayList<>();
  private final List<Outcome> outcomes = new CopyOnWriteArrayList<>();
  private volatile boolean isDone;
  private Optional<Thread> thread = Optional.empty();

  /**
   * The payments have that retention, and {@code steady} is the time before the first task. A cold
   * start ends with a read of {@code view}.
   */
  public Analyst(
      Plan plan,
      Duration steady,
      String address,
      String view,
      Duration retention,
      FaultSource faults,
      Consumer<String> log) {
    this.plan = plan;
    this.steady = steady;
    this.faults = faults;
    this.log = log;
    desk = new Desk(address, retention, plan.patience(), new ColdStart(address, view, plan, log));
  }

  @Override
  public void start(Duration warmUp) {
    thread = Optional.of(Thread.ofPlatform().name("analyst").daemon().start(() -> work(warmUp)));
  }

  @Override
  public boolean setsLength() {
    return true;
  }

  @Override
  public boolean isDone() {
    return isDone && (!faults.setsLength() || faults.isDone());
  }

  @Override
  public List<Mark> finish() throws IOException, InterruptedException {
    thread.ifPresent(Thread::interrupt);
    return isDone ? Lists.concat(marks, faults.finish()) : List.copyOf(marks);
  }

  public List<Outcome> outcomes() {
    return List.copyOf(outcomes);
  }

  /** Those that it has made, with their last queries. */
  public List<StandingQuery> views() {
    return desk.views();
  }

  /** Its one-off queries, with their answers. */
  public List<AskedQuery> asked() {
    return desk.asked();
  }

  /** The one that the payments have by now. */
  public Duration retention() {
    return desk.retention();
  }

  private void work(Duration warmUp) {
    try {
      Thread.sleep(warmUp);
      mark(STEADY);
      Thread.sleep(steady);
      for (Task task : plan.tasks()) {
        Outcome outcome = perform(task);
        outcomes.add(outcome);
        log.accept(
            String.format(
                Locale.ROOT,
                "analyst: %s %s %.2f s%s",
                task.label(),
                outcome.failure().isEmpty() ? "took" : "FAILED after",
                (double) outcome.time().toMillis() / 1000,
                outcome.failure().map(why -> ": " + why).orElse("")));
        Thread.sleep(REST);
      }
      faults.start(Duration.ZERO);
      isDone = true;
    } catch (InterruptedException _) {
      // The load has ended early.
    }
  }

  private Outcome perform(Task task) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      mark(task.label());
      desk.prepare(task);
      return new Outcome(task, desk.perform(task), Optional.empty());
    } catch (SQLException | IOException | BenchException failure) {
      return new Outcome(
          task,
          Duration.ofNanos(System.nanoTime() - startNanos),
          Optional.of(String.valueOf(failure.getMessage()).lines().findFirst().orElse("")));
    }
  }

  private void mark(String event) {
    marks.add(new Mark(System.currentTimeMillis(), event));
  }
}
