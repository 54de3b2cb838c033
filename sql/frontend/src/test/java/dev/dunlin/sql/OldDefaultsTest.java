package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.legacy.OldDefaults;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.query.Parameters;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class OldDefaultsTest {
  private record Session(Catalog catalog, ZoneId zone) implements BindContext {
    @Override
    public Optional<Expr> sessionFunction(String name, List<Expr> arguments) {
      Object now = TextFormat.parse(Type.TIMESTAMPTZ, "2027-01-06 10:00Z");
      return Optional.<Expr>of(new Expr.Literal(Type.TIMESTAMPTZ, now))
          .filter(_ -> name.equals("now"));
    }
  }

  /** Earlier releases stored the first default also for a text that named no zone. */
  @Test
  void aDayThatIsCutInTheAuthorsZoneIsReadInIt() {
    String text =
        """
        CREATE TABLE t (day DATE DEFAULT date_trunc('day', now(), 'Asia/Tokyo'),
          paris TIMESTAMP DEFAULT date_trunc('day', now(), 'Europe/Paris'), at TIMESTAMP DEFAULT now())\
        """;
    Catalog catalog = new TestCatalog("");
    Statement.Define define =
        (Statement.Define)
            Binder.bind(Sql.parse(text).getFirst(), new Session(catalog, ZoneId.of("Asia/Tokyo")));
    Relation.Table table =
        OldDefaults.keptWhole(
            (Relation.Table) ((Definition.Create) define.definition()).relation());
    Binding writer =
        new Binding(new Session(catalog, ZoneOffset.UTC), Parameters.withValues(List.of()));
    assertThat(Defaults.resolve(table, writer).defaults())
        .map(ExprText::describe)
        .containsExactly("'2027-01-06'", "'2027-01-05 23:00:00'", "'2027-01-06 10:00:00'");
  }
}
