package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Rebinder;
import dev.dunlin.plan.Relation;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OldTypesTest {
  private static final String QUERY = "SELECT nullif(net, '0.0.0.0/0') AS net FROM hosts";

  private final TestCatalog catalog = new TestCatalog("CREATE TABLE hosts (net CIDR)");

  @Test
  void aViewKeepsTheCidrThatNullifGaveItsRelease() {
    Relation.View today = catalog.view(QUERY);
    assertThat(today.types()).containsExactly(Type.INET);
    Relation.View shape = catalog.view("SELECT net FROM hosts");
    Relation.View old =
        new Relation.View(
            new RelationId(2), "old", shape.fields(), shape.key(), today.text(), shape.query());
    catalog.put(old);

    Rebinder.Rebound rebound = new StoredTexts().bindAgain(List.of(old), catalog).getFirst();
    assertThat(rebound.refusal()).isEmpty();
    assertThat(rebound.view().types()).containsExactly(Type.CIDR);
  }
}
