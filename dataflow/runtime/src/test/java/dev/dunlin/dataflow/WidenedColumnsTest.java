package dev.dunlin.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's operator outlives a widening of its columns. */
class WidenedColumnsTest {
  private static final String PAY = "CREATE TABLE pay (id INT PRIMARY KEY, shop %1$s, cents %1$s)";
  private static final String FEES =
      "SELECT p.id, cents * rate FROM pay p JOIN shops s ON s.id = p.shop";

  private final SqlViews sql = new SqlViews();
  private final SharedPlanner planner = new SharedPlanner();
  private final SharedPlanner fresh = new SharedPlanner();

  WidenedColumnsTest() {
    Relation.Table pay = sql.table(PAY.formatted("INT"));
    Relation.Table shops = sql.table("CREATE TABLE shops (id INT PRIMARY KEY, rate INT)");
    for (Planner each : List.of(planner, fresh)) {
      each.addTable(pay.id(), pay.primaryKey());
      each.addTable(shops.id(), shops.primaryKey());
    }
    planner.add(sql.view("SELECT count(*) FROM pay"));
    sql.redefine(pay.id(), PAY.formatted("BIGINT"));
    fresh.add(sql.view("SELECT count(*) FROM pay"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        FEES,
        "SELECT p.id, cents::numeric(12, 2) FROM pay p JOIN shops s ON s.id = p.shop",
        "SELECT s.id, cents + 1 FROM shops s LEFT JOIN pay p ON p.id = s.rate",
        "SELECT sum(cents) FROM shops s JOIN pay p ON p.cents = s.rate",
        "SELECT cents * t.rate FROM pay p JOIN shops s ON s.id = p.id JOIN shops t ON t.id = s.rate"
      })
  void aJoinIsPlannedAsIfTheColumnHadAlwaysBeenWide(String select) {
    Relation.View view = sql.view(select);
    planner.add(view);
    fresh.add(view);

    assertThat(stepsAboveTables(planner)).isEqualTo(stepsAboveTables(fresh));
  }

  @Test
  void aViewThatStoppedFormat7WaitsForTheUpgrade() {
    Relation.View view = sql.view(FEES).withPlanVersion(7);
    planner.add(view);

    assertThat(planner.suspension(view.id())).map(Suspension::reason).contains(Suspension.UPGRADE);
  }

  @Test
  void aReplayCopiesThePlanOnlyForAJoin() {
    assertThat(planner.needsTrial(sql.view(FEES).withPlanVersion(7))).isTrue();
    assertThat(planner.needsTrial(sql.view("SELECT sum(cents * 2) FROM pay").withPlanVersion(7)))
        .isFalse();
  }

  @Test
  void aTrialMeetsTheTypesOfTheLivePlan() {
    Planner trial = planner.plan().newTrialPlanner();
    Relation.View view = sql.view(FEES).withPlanVersion(7);
    Rels.relations(view.query()).forEach(table -> trial.addTable(table, List.of(0)));

    assertThatThrownBy(() -> trial.add(view)).hasMessageContaining("no function *");
  }

  private static List<Step> stepsAboveTables(Planner planner) {
    return ((SharedPlan) planner.plan())
        .nodes().values().stream()
            .map(node -> node.operator().step())
            .filter(step -> !(step instanceof Step.Table))
            .toList();
  }
}
