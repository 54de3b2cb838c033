package dev.dunlin.plan.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.function.PatternFunctions;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldChecksTest {
  @Test
  void onlyTheTildeOfAPatternGetsAnotherName() {
    Expr complement = new Expr.Call("~", List.of(new Expr.Input(0, Type.INTEGER)), Type.INTEGER);
    assertThat(OldChecks.inC(complement)).isEqualTo(complement);

    List<Expr> texts = List.of(new Expr.Input(0, Type.TEXT), new Expr.Input(1, Type.TEXT));
    assertThat(OldChecks.inC(new Expr.Call("~", texts, Type.BOOLEAN)))
        .isEqualTo(new Expr.Call("~_in_c", texts, Type.BOOLEAN));
  }

  @Test
  void aPatternThatFormat7TookGoesOnReadingItsGroups() {
    List<Expr> arguments =
        List.of(
            new Expr.Input(0, Type.TEXT),
            new Expr.Literal(Type.TEXT, "^(\\S+\\.(?:tar\\.gz)?)\\w*"));
    for (String ending : List.of("", "_in_c")) {
      assertThat(
              PatternFunctions.readingAnyGroups(
                  new Expr.Call("substring" + ending, arguments, Type.TEXT)))
          .isEqualTo(new Expr.Call("substring_of_any_groups" + ending, arguments, Type.TEXT));
    }
  }

  @Test
  void aSubstringByPositionKeepsItsName() {
    List<Expr> arguments = List.of(new Expr.Input(0, Type.TEXT), new Expr.Input(1, Type.INTEGER));
    Expr rest = new Expr.Call("substring", arguments, Type.TEXT);
    assertThat(OldChecks.inC(rest)).isEqualTo(rest);
  }
}
