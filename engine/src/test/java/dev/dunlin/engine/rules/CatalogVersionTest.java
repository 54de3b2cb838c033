package dev.dunlin.engine.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CatalogVersionTest {
  @Test
  void aPastVersionThatLevel7HasLeftUnderAnOldNameIsRemoved() {
    Relation.View first = view(1, "old");
    Relation.View second = view(2, "old").succeeding(first);
    Relation.View third = view(3, "new").succeeding(second);
    CatalogVersion damaged =
        CatalogVersion.EMPTY.with(Level.V7).with(first, 1).with(second, 2).with(third, 3);
    assertThat(damaged.relations()).containsExactly(second, third);

    CatalogVersion mended = damaged.withoutPastVersions();
    assertThat(mended.relations()).containsExactly(third);
    assertThat(mended.find("old")).isEmpty();
    assertThat(mended.findByOrigin(first.id())).contains(third);
  }

  private static Relation.View view(int number, String name) {
    return new Relation.View(
        new RelationId(number),
        name,
        List.of(),
        Optional.empty(),
        Relation.View.Text.NONE,
        new Rel.Values(List.of(), List.of()));
  }
}
