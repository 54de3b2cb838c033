package dev.dunlin.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.support.Crew;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.Scale;
import dev.dunlin.bench.tollgate.Scenario;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.bench.tollgate.Workload;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The right answers here are worked out in the test, and then one thing at a time is made wrong.
 */
class AnswerCheckTest {
  private static final StandingQuery QUERY =
      new StandingQuery(
          "totals",
          "SELECT merchant_id, sum(amount) AS spend, avg(amount) AS mean FROM payments GROUP BY 1");
  private static final RelationInfo VIEW =
      new RelationInfo(
          new RelationId(9),
          "totals",
          false,
          List.of(
              new Field("merchant_id", Type.INTEGER, false),
              new Field("spend", Type.NUMERIC, true),
              new Field("mean", Type.NUMERIC, true)),
          Optional.of(List.of(0)));

  private enum Fault {
    NONE,
    SELECT_OFF_BY_A_CENT,
    SELECT_WRONG_AVERAGE,
    SELECT_EXTRA_ROW,
    SELECT_REPEATED_ROW,
    SUBSCRIBER_WRONG_EARLIER,
    SUBSCRIBER_MISSES_DELETE,
    SUBSCRIBER_INSERTS_TWICE,
    QUERY_OF_ANOTHER_POSITION,
    WRITES_REORDERED
  }

  @TempDir Path folder;

  @Test
  void rightAnswersPass() throws Exception {
    CheckResult result = check(Fault.NONE);
    assertThat(result.problems()).isEmpty();
    assertThat(result.rowsCompared()).isEqualTo(2 + 2 + 1 + 1);
    assertThat(result.inexactViews()).isEqualTo(1);
  }

  @Test
  void everyPlantedFaultIsCaught() throws Exception {
    Map<Fault, String> expected =
        Map.of(
            Fault.SELECT_OFF_BY_A_CENT, "by SELECT: of 1 rows, 1 such as [1, 10.00",
            Fault.SELECT_WRONG_AVERAGE, "by SELECT",
            Fault.SELECT_EXTRA_ROW, "none missing and 1 such as [2,",
            Fault.SELECT_REPEATED_ROW, "none missing and 1 such as [1,",
            Fault.SUBSCRIBER_WRONG_EARLIER, "as subscribed at position 1",
            Fault.SUBSCRIBER_MISSES_DELETE, "as subscribed at position 3",
            Fault.SUBSCRIBER_INSERTS_TWICE, "version 2 gave INSERT",
            Fault.QUERY_OF_ANOTHER_POSITION, "the query count, at position 3",
            Fault.WRITES_REORDERED, "earlier position");
    for (Map.Entry<Fault, String> fault : expected.entrySet()) {
      CheckResult result = check(fault.getKey());
      assertThat(result.isRight()).as(fault.getKey().name()).isFalse();
      assertThat(result.problems().getFirst()).contains(fault.getValue());
    }
  }

  @Test
  void duckDbRoundsEveryRatioAsPostgresDoes() throws Exception {
    try (InputRecord inputs = new InputRecord(folder);
        Reference reference = new Reference(folder, Optional.empty(), List.of())) {
      reference.load(inputs, Crew.ALONE, List.of());
      try (Connection duck = reference.connect()) {
        assertThat(
                Jdbc.number(
                    duck,
                    """
                    SELECT count(*) FROM range(0, 300) t(a), range(1, 20001) u(b)
                    WHERE round(1.0 * a / b, 4) * 10000 <> (20000 * a + b) / (2 * b)
                    """))
            .isZero();
      }
    }
  }

  @Test
  void viewsOfEveryKindAreChecked() {
    for (int count : List.of(300, 3000)) {
      QuerySet set = QuerySet.named("full").first(count);
      List<StandingQuery> chosen =
          CheckedViews.choose(new Workload(set, Scenario.STEADY, Scale.FULL, 1));
      assertThat(chosen).doesNotHaveDuplicates().hasSizeBetween(60, 80);
      assertThat(chosen.stream().map(StandingQuery::kind).distinct()).hasSize(11);
      assertThat(chosen.stream().filter(set.subscribed()::contains))
          .hasSizeGreaterThanOrEqualTo(Math.min(50, set.subscribed().size()));
    }
  }

  private CheckResult check(Fault fault) throws IOException, InterruptedException {
    Path scratch = Files.createDirectory(folder.resolve(fault.name()));
    try (InputRecord inputs = new InputRecord(scratch);
        ChangeRecord changes = new ChangeRecord(VIEW, scratch)) {
      write(inputs, 0, 1, 1, 10, 1, 100);
      write(inputs, 1, 1, 1, 11, 1, 200);
      write(inputs, 2, 1, 1, 12, 2, 50);
      // Two inputs for one key in one position: the one that was sent later counts.
      write(inputs, 4, 2, 1, 13, 1, 700);
      write(inputs, 3, fault == Fault.WRITES_REORDERED ? 3 : 2, 1, 13, 1, 900);
      write(inputs, 5, 3, -1, 12, 2, 0);

      give(
          changes,
          1,
          ChangeOp.INSERT,
          1,
          fault == Fault.SUBSCRIBER_WRONG_EARLIER ? "3.01" : "3.00",
          "1.5");
      give(changes, 1, ChangeOp.INSERT, 2, "0.50", "0.5");
      give(
          changes,
          2,
          fault == Fault.SUBSCRIBER_INSERTS_TWICE ? ChangeOp.INSERT : ChangeOp.REPLACE,
          1,
          "10.00",
          "3.3333333333333333");
      if (fault != Fault.SUBSCRIBER_MISSES_DELETE) {
        give(changes, 3, ChangeOp.DELETE, 2, "0.50", "0.5");
      }
      String right = "(1, 10.00, 3.3333333333333333)";
      String selected =
          switch (fault) {
            case SELECT_OFF_BY_A_CENT -> "(1, 10.01, 3.3333333333333333)";
            case SELECT_WRONG_AVERAGE -> "(1, 10.00, 3.3333333333)";
            case SELECT_EXTRA_ROW -> right + ", (2, 0.50, 0.5)";
            case SELECT_REPEATED_ROW -> right + ", " + right;
            default -> right;
          };
      // The second position has other rows than the last.
      AskedQuery asked =
          new AskedQuery(
              "count",
              "SELECT count(*) FROM payments",
              fault == Fault.QUERY_OF_ANOTHER_POSITION ? 3 : 2,
              LocalDate.EPOCH.atStartOfDay(),
              List.of(List.of(4L)));
      return new AnswerCheck(
              _ -> holding(selected),
              List.of(VIEW),
              List.of(changes),
              QueryHistory.NONE,
              Optional.empty(),
              List.of(asked))
          .run(inputs, Crew.ALONE, List.of(QUERY), List.of(1L, 2L, 3L), scratch, () -> {});
    }
  }

  /** Stands in for a cluster whose view has these rows. */
  private static Connection holding(String rows) throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    Jdbc.execute(
        connection,
        "CREATE VIEW totals AS SELECT * FROM (VALUES " + rows + ") t(merchant_id, spend, mean)");
    return connection;
  }

  private static void write(
      InputRecord inputs,
      long ordinal,
      long position,
      long weight,
      long id,
      long merchant,
      long cents)
      throws IOException {
    Batch row =
        new BatchBuilder(Table.PAYMENTS.types(), 1)
            .add(weight, id, merchant, 5L, null, cents, "USD", "US", "pos", "sale", "approved", 0L)
            .build();
    inputs.add(
        new InputRecord.Write(Table.PAYMENTS, ordinal, row, new LongColumn(new long[] {position})));
  }

  private static void give(
      ChangeRecord changes, long version, ChangeOp op, long merchant, String spend, String mean)
      throws IOException {
    Batch row =
        new BatchBuilder(VIEW.types(), 1)
            .add(1, merchant, new BigDecimal(spend), new BigDecimal(mean))
            .build();
    changes.add(new Changes(version, 1, List.of(op), ChangeCause.WRITE, row, true));
  }
}
