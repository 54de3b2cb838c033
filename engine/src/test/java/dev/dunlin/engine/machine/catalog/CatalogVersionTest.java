package dev.dunlin.engine.machine.catalog;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.CatalogChange;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.Signatures;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.connect.Connectors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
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

  @Test
  void oneThatHasAReaderBecomesAViewOfItsOwn() {
    Relation.View first = view(1, "old");
    Relation.View second = view(2, "old").succeeding(first);
    Relation.View third = view(3, "new").succeeding(second);
    Relation.View reader = view(4, "reader").withQuery(second.scan());
    CatalogVersion mended =
        CatalogVersion.EMPTY
            .with(Level.V7)
            .with(first, 1)
            .with(second, 2)
            .with(third, 3)
            .with(reader, 4)
            .withoutPastVersions();

    assertThat(mended.relations()).containsExactly(second.withId(second.id()), third, reader);
    assertThat(mended.findByOrigin(first.id())).contains(third);
  }

  @Test
  void aRestoreOfLevel7BringsNoneBack() {
    Relation.View second = view(2, "old").succeeding(view(1, "old"));
    Relation.View third = view(3, "new").succeeding(second);
    SavedCatalog saved =
        new SavedCatalog(
            Level.V7,
            3,
            List.of(second, third),
            Map.of(),
            Access.NONE,
            Connectors.NONE,
            List.of(),
            SavedCatalog.OldWrites.UNKNOWN,
            Map.of(),
            Signatures.NONE);

    assertThat(Restores.relationsAt(Level.V8, saved)).containsExactly(third);
    assertThat(Restores.relationsAt(Level.V7, saved)).containsExactly(second, third);
  }

  @Test
  void aViewThatGaveWayToOtherColumnsOutlastsASnapshotFromLevel9On() {
    Relation.View first = view(1, "alerts");
    Relation.View keyed =
        new Relation.View(
                new RelationId(2),
                "alerts",
                first.fields(),
                Optional.of(List.of()),
                first.text(),
                first.query())
            .succeeding(first);
    Function<Level, CatalogVersion> restarted =
        level -> {
          CatalogVersion before = CatalogVersion.EMPTY.with(level).with(first, 1);
          CatalogVersion after = before.with(keyed, 5).rememberingNamesOf(before, 5);
          return CatalogVersion.read(
              new WireReader(WireWriter.encode(after::write)), level, Numbering.PLAIN);
        };

    assertThat(restarted.apply(Level.V9).asOf(keyed, 4)).isEqualTo(first);
    assertThat(restarted.apply(Level.V9).asOf(keyed, 5)).isEqualTo(keyed);
    assertThatThrownBy(() -> restarted.apply(Level.V8).asOf(keyed, 4))
        .hasMessageContaining("no longer kept");
  }

  @Test
  void itsIndexesAgreeWithAWalkOfAllRelationsAfterAnyDefinitions() {
    SplittableRandom random = new SplittableRandom(1);
    CatalogVersion catalog = CatalogVersion.EMPTY.with(Level.V9);
    List<Relation> expected = new ArrayList<>();
    for (int number = 1; number < 600; number++) {
      CatalogVersion before = catalog;
      Relation.View next = view(number, "v" + random.nextInt(40));
      if (!expected.isEmpty() && random.nextBoolean()) {
        next = next.withQuery(expected.get(random.nextInt(expected.size())).scan());
      }
      Relation last = catalog.find(next.name()).orElse(null);
      expected.remove(last);
      if (last != null && random.nextBoolean()) {
        catalog = catalog.without(List.of(last));
      } else {
        expected.add(last == null ? next : next.succeeding((Relation.View) last));
        catalog = catalog.with(expected.getLast(), number);
      }

      assertThat(catalog.relations()).isEqualTo(expected);
      CatalogChange change = catalog.changeSince(before);
      assertThat(change.gone()).isEqualTo(last == null ? List.of() : List.of(last));
      assertThat(change.come())
          .isEqualTo(expected.stream().filter(not(before.relations()::contains)).toList());
      for (Relation input : expected) {
        assertThat(catalog.possibleReaders(List.of(input))).isEqualTo(readersOf(input, catalog));
      }
      byte[] saved = WireWriter.encode(catalog::write);
      assertThat(
              CatalogVersion.read(new WireReader(saved), Level.V9, Numbering.PLAIN)
                  .relationsDigest())
          .isEqualTo(catalog.relationsDigest());
    }
  }

  private static List<Relation> readersOf(Relation input, CatalogVersion catalog) {
    return catalog.relations().stream()
        .filter(other -> {
          Set<RelationId> read = new HashSet<>();
          catalog.addWithInputs(other.id(), read);
          return !other.equals(input) && read.contains(input.id());
        })
        .toList();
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
