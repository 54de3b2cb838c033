package dev.dunlin.bench;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.check.CheckResult;
import dev.dunlin.bench.load.Figures;
import dev.dunlin.bench.load.Rig;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Shows the main job on a small Tollgate: live payments, late chargebacks that revise results, and
 * the check.
 */
public final class Demo {
  private static final Workload WORKLOAD =
      new Workload(QuerySet.named("core"), Scenario.STEADY, new Scale(20_000, 50_000), 1);
  private static final long RATE = 2000;
  private static final Duration STORY_GAP = Duration.ofSeconds(5);

  /**
   * The demo judges answers, not speed, so only a cluster that has all but stopped ends it early.
   */
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private Demo() {}

  /** Gives whether a result was revised before the user's eyes, and all answers were right. */
  public static boolean run(
      List<String> addresses, String console, Duration length, Path scratch, Consumer<String> out)
      throws IOException, InterruptedException {
    Trial trial = new Trial(RATE, Duration.ZERO, length, LIMIT, false);
    try (Testbed testbed =
        new Testbed(
            addresses, WORKLOAD, Rig.DEFAULT, scratch, line -> out.accept("  " + line.strip()))) {
      testbed.prepare();
      String node = addresses.getFirst();
      out.accept(
          """

          While the demo runs, open the console at %s, or try this in another terminal:
            psql -h %s -p %s -c 'SELECT *, _version FROM spend_per_minute WHERE merchant_id = 1 ORDER BY window_start DESC LIMIT 5'

          Sending 2,000 payments a second. One in fifty corrects the past.
          """
              .formatted(
                  console,
                  node.substring(0, node.lastIndexOf(':')),
                  node.substring(node.lastIndexOf(':') + 1)));
      FutureTask<Figures> load = new FutureTask<>(() -> testbed.run(trial));
      Thread.ofPlatform().name("load").daemon().start(load);
      try (Narrator narrator = new Narrator(testbed, WORKLOAD.scale().history(), out)) {
        narrator.follow(Duration.ofSeconds(1), load::isDone);
        do {
          narrator.showChargeback();
          narrator.follow(STORY_GAP, load::isDone);
        } while (!load.isDone());
        return conclude(load.get(), testbed, out);
      } catch (ExecutionException e) {
        throw new BenchException("the load failed", requireNonNull(e.getCause()));
      } finally {
        load.cancel(true);
      }
    }
  }

  private static boolean conclude(Figures figures, Testbed testbed, Consumer<String> out)
      throws InterruptedException {
    out.accept(
        String.format(
            Locale.ROOT,
            "%nSent %,d inputs. A revision reached the subscribers in %,.0f ms at the median, and %,.0f ms at p99.",
            figures.events(),
            figures.revisions().p50(),
            figures.revisions().p99()));
    out.accept("Checking every view against a recomputation from scratch:");
    CheckResult check = testbed.check();
    check.describe().forEach(line -> out.accept("  " + line));
    out.accept(
        check.isRight() ? "The answers were right." : "The answers were NOT shown to be right.");
    return check.isRight();
  }
}
