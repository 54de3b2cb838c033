package dev.dunlin.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagedNameTest {
  @Test
  void onlyTheTextOfAStagedNameIsTakenForOne() {
    StagedName name = new StagedName(-1, 7);

    assertThat(StagedName.of(table(name.text()))).contains(name);
    assertThat(StagedName.of(table(name.text().replaceFirst("07$", "()")))).isEmpty();
  }

  private static Relation.Table table(String name) {
    return new Relation.Table(
        Relation.UNASSIGNED,
        name,
        List.of(new Field("k", Type.BIGINT, false)),
        List.of(0),
        List.of(new Expr.Literal(Type.BIGINT, null)));
  }
}
