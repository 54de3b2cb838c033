package dev.dunlin.engine.machine.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.Blanks;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CatalogHistoryTest {
  private static final int NODES = 3;
  private static final int TABLES = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final CatalogHistory catalogHistory = Blanks.history();
  private final SortedMap<Long, List<Batch>> saved = new TreeMap<>();
  private long cut;
  private int definitions;
  private boolean catalogSnapshots;

  @Test
  void aLedgerThatCatchesUpFromAnyEpochGoesOnAsOneThatMissedNothing() {
    catalogSnapshots = true;
    CatalogHistory follower = Blanks.history();
    for (int cuts = 0; cuts < 300; cuts++) {
      long after = cut;
      boolean isLevel = follower.current() == catalogHistory.current();
      List<List<Bytes>> words = runToCut(true);
      int heard = isLevel ? random.nextInt(2 * words.size()) : 0;
      words.stream().limit(heard).forEach(follower::close);
      if (heard >= words.size()) {
        assertThat(follower.save(after, cut)).isEqualTo(catalogHistory.save(after, cut));
      } else if (random.nextBoolean()) {
        follower = random.nextInt(4) == 0 ? Blanks.history() : follower;
        follower.catchUp(saved, cut);
        assertThat(follower.isCut(cut + 1)).isEqualTo(catalogHistory.isCut(cut + 1));
        for (long epoch = cut; epoch <= cut + 1; epoch++) {
          EpochCatalog expected = catalogHistory.rulesAt(epoch).orElseThrow();
          EpochCatalog epochCatalog = follower.rulesAt(epoch).orElseThrow();
          assertThat(follower.digestAt(epoch)).isEqualTo(catalogHistory.digestAt(epoch));
          assertThat(epochCatalog.recapped()).isEqualTo(expected.recapped());
          assertThat(epochCatalog.catalog().level()).isEqualTo(expected.catalog().level());
          assertThat(epochCatalog.watches()).isEqualTo(expected.watches());
          assertThat(epochCatalog.catalog().relations()).isEqualTo(expected.catalog().relations());
        }
      }
    }
  }

  @Test
  void aLevelGovernsFromTheEpochAfterItsNoticeAndOutlastsItInTheCatalogSnapshot() {
    runToCut(true);
    long logged = catalogHistory.current();
    List<Bytes> upgrade = List.of(new Bytes(new Command.Upgrade(Level.V6).encode()));
    catalogHistory.close(upgrade);
    catalogHistory.close(upgrade);
    assertThat(catalogHistory.rulesAt(logged).orElseThrow().catalog().level()).isEqualTo(Level.V5);
    assertThat(catalogHistory.rulesAt(logged + 1).orElseThrow().catalog().level())
        .isEqualTo(Level.V6);
    assertThat(catalogHistory.epochCatalog().recapped()).isEqualTo(logged + 1);

    runToCut(true);
    CatalogHistory follower = Blanks.history();
    follower.catchUp(saved, cut);
    assertThat(follower.epochCatalog().catalog().level()).isEqualTo(Level.V6);
  }

  @Test
  void aNoticeOfAnUnknownLevelStopsTheNodeAndDoesNotPassForADamagedMessage() {
    byte[] upgrade = new Command.Upgrade(Level.NEWEST).encode();
    upgrade[1] = new WireWriter().writeInt(Level.NEWEST.number() + 1).toBytes()[0];
    assertThatThrownBy(() -> catalogHistory.close(List.of(new Bytes(upgrade))))
        .isNotInstanceOf(MalformedException.class)
        .hasMessageContaining("cannot read");
  }

  @Test
  void aUserWhoWasDroppedBeforeTheUpgradeIsKnownUnlessACatalogSnapshotCameBetween() {
    for (String name : List.of("ann", "bob")) {
      close(new Command.CatalogSnapshot());
      close(access(new AccessChange.SetUser(true, name, Optional.empty(), Set.of(), Set.of())));
      close(access(new AccessChange.DropUsers(List.of(name), false)));
    }
    close(new Command.Upgrade(Level.V6));
    assertThat(catalogHistory.epochCatalog().catalog().access().wasDropped("bob")).isTrue();
    assertThat(catalogHistory.epochCatalog().catalog().access().wasDropped("ann")).isFalse();
  }

  @Test
  void aHistoryThatWasLoadedOnAnotherThreadPassesOnTheBarrierOfItsCut() {
    CatalogHistory guest = Blanks.history();
    close(new Command.Cut());
    guest.close(catalogHistory.barrierOf(1).orElseThrow());
    close(access(new AccessChange.SetUser(true, "ann", Optional.empty(), Set.of(), Set.of())));
    keep(catalogHistory.save(0, 2));

    CatalogHistory host = Blanks.history();
    CatalogHistory draft = host.draft();
    draft.catchUp(saved, 2);
    host.takeOver(draft);
    guest.close(host.barrierOf(2).orElseThrow());

    assertThat(guest.save(0, 2)).isEqualTo(catalogHistory.save(0, 2));
  }

  @Test
  void aNodeThatHasMissedAControlRecordStops() {
    CatalogHistory guest = Blanks.history();
    close(access(new AccessChange.SetUser(true, "ann", Optional.empty(), Set.of(), Set.of())));
    guest.close(List.of());
    close(new Command.Clock(1));
    guest.close(catalogHistory.barrierOf(2).orElseThrow());
    long digest = catalogHistory.digestAt(3).orElseThrow();

    assertThatIllegalStateException()
        .isThrownBy(() -> guest.checkShared(3, own -> own == digest))
        .withMessageContaining("differs");
  }

  private Command access(AccessChange change) {
    return new Command.Define(catalogHistory.current(), new Definition.ChangeAccess(change));
  }

  private void close(Command notice) {
    catalogHistory.close(List.of(new Bytes(notice.encode())));
  }

  @Test
  void wishesAndCallsForCutsLeaveNothingBehind() {
    for (int cuts = 0; cuts < 1000; cuts++) {
      runToCut(cuts < 20);
    }
    catalogHistory.close(List.of());
    keep(catalogHistory.save(cut, cut + 1));
    assertThat(sum().size()).isBetween(definitions, definitions + NODES * TABLES);
  }

  @Test
  void aCatalogSnapshotTakesThePlaceOfTheDefinitionsBeforeIt() {
    for (int cuts = 0; cuts < 200; cuts++) {
      runToCut(true);
    }
    assertThat(catalogHistory.isDueForCatalogSnapshot()).isTrue();
    catalogHistory.close(List.of(new Bytes(new Command.CatalogSnapshot().encode())));
    runToCut(false);
    assertThat(catalogHistory.isDueForCatalogSnapshot()).isFalse();
    saved
        .keySet()
        .removeIf(
            store -> !CatalogHistory.isLive(store, catalogHistory.rulesAt(cut).orElseThrow()));
    assertThat(CatalogDelta.read(sum(), CatalogDelta.Part.LASTING)).isEmpty();
    CatalogHistory follower = Blanks.history();
    follower.catchUp(saved, cut);
    assertThat(follower.epochCatalog().catalog().relations())
        .isNotEmpty()
        .isEqualTo(catalogHistory.epochCatalog().catalog().relations());
  }

  @Test
  void aCatalogSnapshotForgetsTheOldestQueryVersions() {
    Relation.View.Text text =
        new Relation.View.Text("x".repeat(1000), ZoneOffset.UTC, List.of(), List.of());
    Rel query = new Rel.Values(List.of(Type.BIGINT), List.of());
    for (int ticket = 0; ticket < 11_001; ticket++) {
      String name = "v" + ticket % 100;
      RelationId last =
          catalogHistory
              .epochCatalog()
              .catalog()
              .find(name)
              .map(Relation::id)
              .orElse(Relation.UNASSIGNED);
      Relation.View view =
          new Relation.View(
              last,
              name,
              List.of(new Field("c", Type.BIGINT, true)),
              Optional.empty(),
              text,
              query);
      catalogHistory.close(
          List.of(
              new Bytes(
                  new Command.Define(ticket, new Definition.Replace(List.of(view), List.of()))
                      .encode())));
    }
    catalogHistory.close(List.of(new Bytes(new Command.CatalogSnapshot().encode())));
    CatalogVersion catalog = catalogHistory.epochCatalog().catalog();
    List<QueryVersions.Entry> kept =
        catalog.relations().stream()
            .flatMap(view -> catalog.queryVersions(view).entries().stream())
            .toList();
    assertThat(kept).hasSize(100 + 10_000);
    assertThat(kept).filteredOn(entry -> entry.sql().isPresent()).hasSize(100 + 4_000);
    assertThat(catalog.find("v0").orElseThrow().queryVersion()).isEqualTo(111);
  }

  private void keep(List<EncodedRun> runs) {
    keep(runs, saved);
  }

  static void keep(List<EncodedRun> runs, SortedMap<Long, List<Batch>> saved) {
    SegmentManifest manifest = new SegmentManifest(0, List.of(Segment.inMemory(runs)), () -> {});
    for (long store : manifest.stores()) {
      manifest.scan(
          store,
          SegmentSettings.DEFAULT,
          saved.computeIfAbsent(store, _ -> new ArrayList<>())::add);
    }
  }

  private Batch sum() {
    return CatalogDelta.sum(saved.values().stream().flatMap(List::stream).toList());
  }

  /** Returns the notices of each epoch. */
  private List<List<Bytes>> runToCut(boolean mayDefine) {
    List<List<Bytes>> words = new ArrayList<>();
    do {
      List<Bytes> word = new ArrayList<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        word.add(new Bytes(draw(mayDefine).encode()));
      }
      words.add(word);
      catalogHistory.close(word);
    } while (!catalogHistory.isCut(catalogHistory.current() - 1));
    keep(catalogHistory.save(cut, catalogHistory.current() - 1));
    cut = catalogHistory.current() - 1;
    catalogHistory.markSafe(cut);
    return words;
  }

  private Command draw(boolean mayDefine) {
    List<Relation> relations = catalogHistory.epochCatalog().catalog().relations();
    if (mayDefine && random.nextInt(5) == 0) {
      String name = "t" + random.nextInt(TABLES);
      Relation table =
          new Relation.Table(
              Relation.UNASSIGNED,
              name,
              List.of(new Field("k", Type.BIGINT, false)),
              List.of(0),
              List.of(new Expr.Literal(Type.BIGINT, 0L)));
      return new Command.Define(
          ++definitions,
          random.nextInt(4) == 0
              ? new Definition.Drop(List.of(name), Relation.Kind.TABLE, true, false)
              : new Definition.Create(table, true));
    }
    if (catalogSnapshots && random.nextInt(300) == 0) {
      return new Command.Upgrade(Level.NEWEST);
    }
    if (catalogSnapshots && random.nextInt(30) == 0) {
      return new Command.CatalogSnapshot();
    }
    if (relations.isEmpty() || random.nextInt(4) == 0) {
      return new Command.Cut();
    }
    return new Command.Watch(
        new NodeId(random.nextInt(NODES)),
        random.nextLong(),
        relations.get(random.nextInt(relations.size())).id(),
        List.of(Command.Interest.values()).get(random.nextInt(3)));
  }
}
