package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readers of the views that an earlier release defined. */
class OldViewTextsTest {
  private final TestCatalog catalog = Scripts.catalog();

  @Test
  void aTextThatIsNowRefusedLeavesItsReadersToHearOfTheSuspension() {
    Relation.View old = defineOld("SELECT t::\"char\" AS t FROM a WHERE t COLLATE \"C\" > ''");
    var read = (Statement.Select) catalog.bind("SELECT * FROM old");
    assertThat(Rels.relations(read.query().rows())).containsExactly(old.id());
    assertThatCode(() -> catalog.bind("CREATE TABLE kept AS SELECT * FROM old"))
        .doesNotThrowAnyException();
  }

  @Test
  void aGoodTextStillGivesItsCollation() {
    var _ = defineOld("SELECT t COLLATE \"C\" AS t FROM a");
    assertThatThrownBy(() -> catalog.bind("CREATE TABLE kept AS SELECT * FROM old"))
        .hasMessageFindingMatch("(?i)collat");
  }

  private Relation.View defineOld(String sql) {
    var view = (Relation.View) catalog.create("CREATE MATERIALIZED VIEW old AS SELECT t FROM a");
    var text = new Relation.View.Text(sql, view.text().zone(), view.text().inputs(), List.of());
    Relation.View old =
        new Relation.View(view.id(), view.name(), view.fields(), view.key(), text, view.query())
            .withPlanVersion(7);
    catalog.put(old);
    return old;
  }
}
