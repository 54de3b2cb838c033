package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Heavy work in one view, while writes go on for another. Here each turn of a thread takes time,
 * however much it does, so what counts is which versions pass the heavy one.
 */
class StallCasesTest {
  private static final int PAYMENTS = 100_000;
  private static final int WRITE_ROWS = 5_000;

  /** Of a megabyte each, and more than a node holds for one subscriber. */
  private static final int ROWS_UNREAD = 70;

  private static final long TURN_MICROS = 10_000;
  private static final String VIEW = "CREATE OR REPLACE MATERIALIZED VIEW ";

  /** More than a node lets overlap when all its routes keep up. */
  private static final int EPOCHS_AHEAD = 4;

  /** With more unfinished than this, an overloaded node closes only two epochs a second. */
  private static final int OVERLAPPING_EPOCHS = 32;

  /** As if the cards were too many to copy, so that all of a card's payments stay on one shard. */
  private static final BuildSettings NO_COPIES =
      new BuildSettings(
          BuildSettings.DEFAULT.sliceRows(), 1, BuildSettings.DEFAULT.hotLeadRows(), 0);

  private final Console console =
      Console.quick(3, Settings.DEFAULT.withBuilds(NO_COPIES), 1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();
  private long sequence;
  private int paymentCount;

  StallCasesTest() {
    console.cluster.processes().forEach(process -> process.setWorkerLag(TURN_MICROS));
    console.define(database, "CREATE TABLE cards (card INT PRIMARY KEY, country INT)");
    console.define(database, "CREATE TABLE payments (id INT PRIMARY KEY, card INT)");
    console.define(database, "CREATE TABLE ticks (id INT PRIMARY KEY, note TEXT)");
    console.define(database, VIEW + "other AS SELECT count(*) FROM ticks");
  }

  @Test
  void otherViewsPassTheCorrectionOfACardThatHasAHundredThousandPayments() {
    defineRulesOverOneCard();
    List<Changes> other = follow("other");
    List<Changes> touched = follow("rule0");

    startCorrection();
    tickUntil(() -> !withRows(touched).isEmpty());
    Changes storm = withRows(touched).getFirst();
    assertThat(other.getLast().version()).isGreaterThan(storm.version() + EPOCHS_AHEAD);
    assertThat(
            IntStream.range(0, storm.rows().size())
                .mapToObj(row -> storm.ops().get(row) + " " + storm.rows().row(row)))
        .as("the whole storm in one version")
        .containsExactlyInAnyOrder("DELETE [10, 100000]", "INSERT [20, 100000]");
  }

  @Test
  void otherViewsGetTheirVersionsAsOftenAsBeforeAllThroughALongCorrection() {
    defineRulesOverOneCard();
    fillPayments();
    fillPayments();
    // Only the storm is to keep the workers busy, and not the epochs themselves.
    console.cluster.processes().forEach(process -> process.setWorkerLag(TURN_MICROS / 5));
    List<Changes> other = follow("other");
    List<Changes> touched = follow("rule0");
    long usualMicros = longestGapMicros(other, () -> other.size() > 100);

    startCorrection();
    int versionsBefore = other.size();
    long stormMicros = longestGapMicros(other, () -> !withRows(touched).isEmpty());

    assertThat(other.size() - versionsBefore).as("versions").isGreaterThan(OVERLAPPING_EPOCHS);
    assertThat(stormMicros).isLessThanOrEqualTo(2 * usualMicros);
  }

  /** So many groups are folded, divided and applied in slices. */
  @Test
  void aCorrectionOfAsManyGroupsAsPaymentsIsExact() {
    String groups =
        "SELECT country, id / 2 AS pair, max(id) FROM payments JOIN cards USING (card) GROUP BY 1, 2";
    console.define(database, VIEW + "pairs AS " + groups);
    console.define(
        database, VIEW + "sums AS SELECT country, count(*), sum(max) FROM pairs GROUP BY 1");
    write("INSERT INTO cards VALUES (1, 10)");
    fillPayments();
    List<Changes> sums = follow("sums");

    startCorrection();
    tickUntil(() -> !withRows(sums).isEmpty());
    Changes storm = withRows(sums).getFirst();
    assertThat(
            IntStream.range(0, storm.rows().size())
                .mapToObj(row -> storm.ops().get(row) + " " + storm.rows().row(row)))
        .containsExactlyInAnyOrder(
            "DELETE [10, 50000, 2500000000]", "INSERT [20, 50000, 2500000000]");
  }

  @Test
  void freshWritesAreSavedAllThroughALongCorrection() {
    defineRulesOverOneCard();
    fillPayments();
    fillPayments();
    List<Changes> touched = follow("rule0");
    List<CompletableFuture<?>> writes = new ArrayList<>();

    startCorrection();
    while (withRows(touched).isEmpty()) {
      console.scheduler.runFor(100_000);
      long first = 1_000_000L * (writes.size() + 1);
      writes.add(
          console.startWrite(
              database,
              ++sequence,
              LongStream.range(first, first + WRITE_ROWS)
                  .mapToObj("(%d, '')"::formatted)
                  .collect(Collectors.joining(", ", "INSERT INTO ticks VALUES ", ""))));
    }

    assertThat(writes).as("more than a node lets in at once").hasSizeGreaterThan(15);
    assertThat(writes.subList(0, writes.size() - 5))
        .allMatch(write -> write.state() == Future.State.SUCCESS);
  }

  /** Each lookup of a user who is no administrator waits for that. */
  @Test
  void theCatalogIsConfirmedWhileEveryWorkerIsBusy() {
    write("INSERT INTO ticks VALUES (0, '')");
    console.scheduler.runFor(50 * TURN_MICROS);
    console.cluster.processes().forEach(process -> process.setWorkerLag(100 * TURN_MICROS));

    CompletableFuture<?> confirmed = database.confirmCatalog();
    console.scheduler.runFor(10 * TURN_MICROS);
    assertThat(confirmed).isCompleted();
  }

  @Test
  void otherViewsOfItsStagePassTheSwitchOfALargeView() {
    console.define(database, VIEW + "v AS SELECT id, card FROM payments");
    fillPayments();
    List<Changes> other = follow("other");
    List<Changes> replaced = follow("v");

    var _ = console.startDefine(database, VIEW + "v AS SELECT id, card FROM payments WHERE id > 1");
    tickUntil(() -> !withRows(replaced).isEmpty());
    Changes difference = withRows(replaced).getFirst();
    assertThat(difference.ops()).containsExactly(ChangeOp.DELETE, ChangeOp.DELETE);
    assertThat(other.getLast().version()).isGreaterThan(difference.version() + EPOCHS_AHEAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBuildThatIsRolledBackForItsAuthorIsNotCalledCanceled(boolean isAtCommit) {
    fillPayments();
    fillPayments();
    StagedName holder = database.stagedNames().take();
    Definition view =
        ((Statement.Define)
                Console.bind(
                    database, VIEW + "v AS SELECT id % 100, count(*) FROM payments GROUP BY 1"))
            .definition();
    CompletableFuture<Database.Defined> build =
        database.define(
            isAtCommit
                ? new Definition.Prepare(
                    new Definition.Batch(
                        List.of(),
                        List.of(view),
                        List.of(DraftCatalog.FIRST_NUMBER),
                        Optional.of(holder),
                        List.of()))
                : new Definition.Uncommitted(view, holder));
    tickUntil(() -> !database.viewStates().isEmpty());
    var _ = database.define(new Definition.Rollback(List.of(holder)));

    assertThat(console.outcome(build)).isEqualTo(SqlState.UNAVAILABLE);
  }

  @Test
  void aBuildShowsItsProgressLetsOtherViewsGoOnAndEndsAtOnceWhenCanceled() {
    fillPayments();
    fillPayments();
    List<Changes> other = follow("other");
    CompletableFuture<Database.Defined> build =
        console.startDefine(
            database, VIEW + "v AS SELECT id % 100, count(*) FROM payments GROUP BY 1");
    tickUntil(() ->
        database.viewStates().stream()
            .anyMatch(
                state -> state instanceof ViewState.Building building && building.progress() > 0));
    long version = other.getLast().version();
    database.cancel(build);
    tickUntil(build::isDone);
    assertThat(console.outcome(build)).isEqualTo(SqlState.CANCELED);
    assertThat(other.getLast().version()).isLessThan(version + 2 * EPOCHS_AHEAD);

    CompletableFuture<Database.Defined> again =
        console.startDefine(
            database, VIEW + "v AS SELECT id % 100, count(*) FROM payments GROUP BY 1");
    TreeSet<Long> versionsMeanwhile = new TreeSet<>();
    tickUntil(() -> {
      if (!database.viewStates().isEmpty()) {
        versionsMeanwhile.add(withRows(other).getLast().version());
      }
      return again.isDone();
    });
    assertThat(versionsMeanwhile).hasSizeGreaterThan(2);
    assertThat(console.countRows(database, "SELECT * FROM v WHERE count = 2000")).isEqualTo(100);
  }

  @Test
  void aSubscriberThatStopsReadingIsLetGoAndResumesWithNoGapOrRepeat() {
    Relation ticks = database.catalog().find("ticks").orElseThrow();
    Subscription stopped = database.subscribe(ticks, OptionalLong.empty(), false, 0);
    long version = console.await(stopped.next()).version();
    for (int id = 0; id < ROWS_UNREAD; id++) {
      write("INSERT INTO ticks VALUES (%d, repeat('x', 1000000))".formatted(id));
      console.scheduler.runFor(200_000);
    }
    assertThat(console.outcome(stopped.next())).isEqualTo(SqlState.OVERLOADED);

    Subscription resumed = database.subscribe(ticks, OptionalLong.of(version), false, 0);
    List<Object> ids = new ArrayList<>();
    while (ids.size() < ROWS_UNREAD) {
      Changes changes = console.await(resumed.next());
      IntStream.range(0, changes.rows().size())
          .forEach(row -> ids.add(changes.rows().column(0).cell(row)));
    }
    assertThat(ids).isEqualTo(LongStream.range(0, ROWS_UNREAD).boxed().toList());
  }

  /** All are of card 1. */
  private void defineRulesOverOneCard() {
    for (int rule = 0; rule < 4; rule++) {
      console.define(
          database,
          VIEW
              + "rule%1$d AS SELECT country, count(*) FROM payments JOIN cards USING (card) WHERE id >= %1$d GROUP BY 1"
                  .formatted(rule));
    }
    write("INSERT INTO cards VALUES (1, 10), (2, 10)");
    fillPayments();
  }

  private void startCorrection() {
    var _ =
        console.startWrite(
            database,
            ++sequence,
            "INSERT INTO cards VALUES (1, 20) ON CONFLICT (card) DO UPDATE SET country = excluded.country");
  }

  private void fillPayments() {
    for (int done = 0; done < PAYMENTS; done += WRITE_ROWS) {
      write(
          IntStream.range(paymentCount, paymentCount + WRITE_ROWS)
              .mapToObj("(%d, 1)"::formatted)
              .collect(Collectors.joining(", ", "INSERT INTO payments VALUES ", "")));
      paymentCount += WRITE_ROWS;
      console.scheduler.runFor(200_000);
    }
  }

  private void write(String sql) {
    console.write(database, ++sequence, sql);
  }

  private void tickUntil(BooleanSupplier condition) {
    for (int tick = 0; !condition.getAsBoolean(); tick++) {
      assertThat(tick).as("ticks").isLessThan(10_000);
      var _ =
          console.startWrite(
              database, ++sequence, "INSERT INTO ticks VALUES (%d, '')".formatted(sequence));
      console.scheduler.runUntil(condition, 5_000);
    }
  }

  /** The longest time between two of a subscriber's versions, under a stream of small writes. */
  private long longestGapMicros(List<Changes> given, BooleanSupplier isOver) {
    long longest = 0;
    while (!isOver.getAsBoolean()) {
      long start = console.scheduler.nowMicros();
      int count = given.size();
      while (given.size() == count) {
        var _ =
            console.startWrite(
                database, ++sequence, "INSERT INTO ticks VALUES (%d, '')".formatted(sequence));
        console.scheduler.runFor(TURN_MICROS);
      }
      longest = Math.max(longest, console.scheduler.nowMicros() - start);
    }
    return longest;
  }

  /** All that a new subscriber is given, once it has had its first version. */
  private List<Changes> follow(String view) {
    List<Changes> given = new ArrayList<>();
    follow(
        database.subscribe(
            database.catalog().find(view).orElseThrow(), OptionalLong.empty(), false, 0),
        given);
    tickUntil(() -> !given.isEmpty());
    return given;
  }

  private static void follow(Subscription subscription, List<Changes> given) {
    var _ =
        subscription
            .next()
            .thenAccept(changes -> {
              given.add(changes);
              follow(subscription, given);
            });
  }

  private static List<Changes> withRows(List<Changes> given) {
    return given.stream().filter(changes -> !changes.rows().isEmpty()).toList();
  }
}
