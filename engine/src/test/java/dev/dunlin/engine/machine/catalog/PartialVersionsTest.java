package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartialVersionsTest {
  private CatalogVersion catalog = CatalogVersion.EMPTY.with(Level.V7);
  private PartialVersions partial = PartialVersions.NONE;
  private final Relation.Table written = create(table("written"), 1);
  private final RelationId other = create(table("other"), 2).id();

  @Test
  void theyRunFromTheCommitThroughTheDropAndAreStoredSo() {
    writeFrom(10);
    writeFrom(20);
    PartialVersions read = PartialVersions.read(new WireReader(WireWriter.encode(partial::write)));

    for (PartialVersions each : List.of(partial, read)) {
      assertThat(LongStream.range(0, 40).filter(epoch -> each.isPartial(written.id(), epoch)))
          .containsExactly(11L, 12L, 13L, 14L, 21L, 22L, 23L, 24L);
      assertThat(each.lastWhole(List.of(other, written.id()), 13)).isEqualTo(10);
      assertThat(each.lastWhole(List.of(other), 13)).isEqualTo(13);
      assertThat(each.firstWhole(written.id(), 12)).isEqualTo(15);
    }
  }

  @Test
  void theOldestAreForgottenOnlyForTheirOwnRelations() {
    for (long epoch = 10; epoch < 83_000; epoch += 10) {
      writeFrom(epoch);
    }

    assertThat(partial.reachesBackTo(written.id(), 10)).isFalse();
    assertThat(partial.reachesBackTo(other, 10)).isTrue();
    assertThat(partial.reachesBackTo(written.id(), 2_000)).isTrue();
    assertThat(partial.isPartial(written.id(), 2_001)).isTrue();
  }

  /** Its commit is logged in the epoch after this one, and its drop three epochs later. */
  private void writeFrom(long epoch) {
    StagingTable stagingTable =
        StagingTable.of(create(StagingTable.tableFor(new StagedName(1, epoch), written), epoch))
            .orElseThrow();
    Definition.ChangeTables commit =
        new Definition.ChangeTables(List.of(), List.of(stagingTable.committing(false)));
    follow(TableChange.of(commit, catalog, epoch + 2).catalog(), epoch + 2);
    follow(catalog.without(List.of(catalog.require(stagingTable.id()))), epoch + 5);
  }

  private Relation.Table create(Relation.Table table, long epoch) {
    Relation.Table numbered = (Relation.Table) catalog.numbered(table);
    follow(catalog.with(numbered, epoch), epoch);
    return numbered;
  }

  private void follow(CatalogVersion next, long epoch) {
    partial = partial.after(catalog, next, Set.of(), epoch);
    catalog = next;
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
