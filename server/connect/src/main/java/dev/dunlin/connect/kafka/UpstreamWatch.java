package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.connect.upstream.EarlierChanges;
import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.TableBaseline;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a source's {@link UpstreamChecks} while it runs. It lasts through a shift's tries, so a
 * stalled reader asks no more often than a running one.
 *
 * <p>A <em>fault</em> means that the next events could make the table wrong, so reading stops. All
 * else is a <em>warning</em>: the table is wrong or behind already, or nobody can say. The source
 * then shows as stalled, but reads on, since the events that it gets are sound.
 */
final class UpstreamWatch {
  private static final long PAUSE_MILLIS_MIN = 3_000;

  /** Each check is a new connection, so a cluster makes at most about five a second. */
  private static final long PAUSE_MILLIS_PER_PART = 200;

  private final Shift shift;
  private final Connector source;
  private final UpstreamChecks checks;
  private final Unchecked unchecked;
  private final RowWatch rows;
  private final Optional<TableBaseline> baseline;
  private UpstreamChecks.@Nullable Answers answers;
  private @Nullable Future<UpstreamChecks.Answers> asking;
  private long askAtMillis;
  private boolean isUrgent;
  private Optional<String> warning = Optional.empty();

  UpstreamWatch(Shift shift, Connector source) {
    this.shift = shift;
    this.source = source;
    checks = new UpstreamChecks(source);
    unchecked = new Unchecked(source);
    rows = new RowWatch(shift, source);
    baseline = TableBaseline.of(source);
  }

  Optional<String> warning() {
    return warning;
  }

  /** Judges the latest answers, and throws at a fault. It waits only for the first ones. */
  void review(Relation.Table local) {
    if (!checks.asksAnybody()) {
      return;
    }
    if (asking == null && (answers == null || Shift.nowMillis() >= askAtMillis)) {
      asking = CompletableFuture.supplyAsync(checks::ask, Thread::startVirtualThread);
    }
    if (asking != null && (answers == null || asking.isDone())) {
      answers = shift.await(asking);
      asking = null;
      askAtMillis = Shift.nowMillis() + pauseMillis();
    }
    if (answers != null) {
      judge(answers, local);
    }
  }

  /** The same, with answers from after the records that have been fetched. */
  void reviewAfresh(Relation.Table local) {
    answers = null;
    asking = null;
    isUrgent = true;
    review(local);
    isUrgent = false;
  }

  /** A truncate gives all partitions new files, as a partition's own, which is not sent, does. */
  void noteTruncate(long transaction) {
    baseline
        .filter(known -> known.isPartitioned() && !known.equals(known.afterTruncate(transaction)))
        .ifPresent(known -> save(Option.TABLE_BASELINE, known.afterTruncate(transaction).text()));
  }

  private void judge(UpstreamChecks.Answers latest, Relation.Table local) {
    List<Finding> faults = checks.faults(latest, local);
    if (!faults.isEmpty()) {
      // What was lost before the fault is mended stays lost, so it must not be forgotten.
      if (pastFault().isEmpty()) {
        save(Option.PAST_FAULT, faults.getFirst().check() + " " + faults.getFirst().problem());
      }
      throw Finding.error(faults);
    }
    List<Finding> doubts = new ArrayList<>(pastFault().stream().toList());
    doubts.addAll(EarlierChanges.of(source));
    latest.table().ifPresent(table -> doubts.addAll(unsentChanges(table, local)));
    Optional<String> slot = latest.connector().flatMap(answer -> answer.settings().slot());
    if (doubts.isEmpty() && latest.table().isPresent() && slot.isPresent()) {
      Map<Option, String> compared = rows.review(latest.table().get(), local, slot.get());
      if (!compared.isEmpty()) {
        save(compared);
      }
    }
    // A row that differs is only a symptom of the others.
    doubts.sort(Comparator.comparing(doubt -> doubt.check().equals(Check.ROWS.word())));
    warning =
        latest
            .connector()
            .flatMap(ConnectApi.Answer::outage)
            .map(outage ->
                outage + ". Until it runs again, no change comes, and PostgreSQL keeps its WAL")
            .or(() -> doubts.stream().findFirst().map(this::describe))
            .or(() ->
                latest
                    .failure()
                    .or(() -> rows.obstacle().map(List::of).map(unchecked::stall))
                    .map(failure -> "reading goes on, but " + Outcomes.describe(failure)));
  }

  private List<Finding> unsentChanges(UpstreamTable table, Relation.Table local) {
    if (baseline.isEmpty()) {
      save(checks.firstBaseline(table, local));
      return List.of();
    }
    TableBaseline old = baseline.get();
    List<Finding> changes =
        Stream.of(
                old.unsentChanges(table, local).stream(),
                old.passingIdentity(table).stream(),
                old.movedColumns(table, local).stream())
            .flatMap(some -> some)
            .toList();
    if (changes.isEmpty()) {
      old.next(table, local)
          .ifPresent(next ->
              save(
                  old.wasRedefined(table)
                      ? Map.of(Option.TABLE_BASELINE, next.text(), Option.COMPARISON_DUE, "true")
                      : Map.of(Option.TABLE_BASELINE, next.text())));
    }
    return changes;
  }

  private Optional<Finding> pastFault() {
    return source
        .option(Option.PAST_FAULT)
        .map(text -> text.split(" ", 2))
        .map(parts ->
            new Finding(
                parts[0],
                "for a while, " + parts[1],
                "Changes of that time may be missing or wrong."));
  }

  private String describe(Finding doubt) {
    return "%s. %s Reading goes on. Once the table's rows are right, use %s"
        .formatted(doubt.problem(), doubt.remedy(), unchecked.alter("accept_table = 'true'"));
  }

  private void save(Option option, String value) {
    save(Map.of(option, value));
  }

  /**
   * Only the first partition's reader does, or one whose batch waits for it. The host ends it
   * during the pause.
   */
  private void save(Map<Option, String> learned) {
    if (isUrgent || shift.parts.contains(0)) {
      shift.checkRunning();
      shift.alter(learned);
      shift.pause(PAUSE_MILLIS_MIN);
    }
  }

  private long pauseMillis() {
    int parts =
        shift.database.catalog().connectors().all().stream()
            .filter(each ->
                each.option(Option.DATABASE).or(() -> each.option(Option.CONNECTOR)).isPresent())
            .mapToInt(Connector::parts)
            .sum();
    return Math.max(PAUSE_MILLIS_MIN, parts * PAUSE_MILLIS_PER_PART);
  }
}
