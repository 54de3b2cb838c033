package dev.dunlin.engine.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.engine.message.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.Segment;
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

class LedgerTest {
  private static final int NODES = 3;
  private static final int TABLES = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Ledger ledger = newLedger();
  private final SortedMap<Long, List<Batch>> saved = new TreeMap<>();
  private long cut;
  private int definitions;
  private boolean recaps;

  @Test
  void aLedgerThatCatchesUpFromAnyEpochGoesOnAsOneThatMissedNothing() {
    recaps = true;
    Ledger follower = newLedger();
    for (int cuts = 0; cuts < 300; cuts++) {
      long after = cut;
      boolean isLevel = follower.current() == ledger.current();
      List<List<Bytes>> words = runToCut(true);
      int heard = isLevel ? random.nextInt(2 * words.size()) : 0;
      words.stream().limit(heard).forEach(follower::close);
      if (heard >= words.size()) {
        assertThat(follower.save(after, cut)).isEqualTo(ledger.save(after, cut));
      } else if (random.nextBoolean()) {
        follower = random.nextInt(4) == 0 ? newLedger() : follower;
        follower.catchUp(saved, cut);
        assertThat(follower.isCut(cut + 1)).isEqualTo(ledger.isCut(cut + 1));
        for (long epoch = cut; epoch <= cut + 1; epoch++) {
          Rules expected = ledger.rulesAt(epoch).orElseThrow();
          Rules rules = follower.rulesAt(epoch).orElseThrow();
          assertThat(rules.recapped()).isEqualTo(expected.recapped());
          assertThat(rules.catalog().level()).isEqualTo(expected.catalog().level());
          assertThat(rules.watches()).isEqualTo(expected.watches());
          assertThat(rules.catalog().relations()).isEqualTo(expected.catalog().relations());
        }
      }
    }
  }

  @Test
  void aLevelGovernsFromTheEpochAfterItsNoticeAndOutlastsItInTheRecap() {
    runToCut(true);
    long logged = ledger.current();
    List<Bytes> upgrade = List.of(new Bytes(new Command.Upgrade(Level.V6).encode()));
    ledger.close(upgrade);
    ledger.close(upgrade);
    assertThat(ledger.rulesAt(logged).orElseThrow().catalog().level()).isEqualTo(Level.V5);
    assertThat(ledger.rulesAt(logged + 1).orElseThrow().catalog().level()).isEqualTo(Level.V6);
    assertThat(ledger.rules().recapped()).isEqualTo(logged + 1);

    runToCut(true);
    Ledger follower = newLedger();
    follower.catchUp(saved, cut);
    assertThat(follower.rules().catalog().level()).isEqualTo(Level.V6);
  }

  @Test
  void aUserWhoWasDroppedBeforeTheUpgradeIsKnownUnlessARecapCameBetween() {
    for (String name : List.of("ann", "bob")) {
      close(new Command.Recap());
      close(access(new AccessChange.SetUser(true, name, Optional.empty(), Set.of(), Set.of())));
      close(access(new AccessChange.DropUsers(List.of(name), false)));
    }
    close(new Command.Upgrade(Level.V6));
    assertThat(ledger.rules().catalog().access().wasDropped("bob")).isTrue();
    assertThat(ledger.rules().catalog().access().wasDropped("ann")).isFalse();
  }

  private Command access(AccessChange change) {
    return new Command.Define(ledger.current(), new Definition.ChangeAccess(change));
  }

  private void close(Command notice) {
    ledger.close(List.of(new Bytes(notice.encode())));
  }

  @Test
  void wishesAndCallsForCutsLeaveNothingBehind() {
    for (int cuts = 0; cuts < 1000; cuts++) {
      runToCut(cuts < 20);
    }
    ledger.close(List.of());
    keep(ledger.save(cut, cut + 1));
    assertThat(sum().size()).isBetween(definitions, definitions + NODES * TABLES);
  }

  @Test
  void aRecapTakesThePlaceOfTheDefinitionsBeforeIt() {
    for (int cuts = 0; cuts < 200; cuts++) {
      runToCut(true);
    }
    assertThat(ledger.isDueForRecap()).isTrue();
    ledger.close(List.of(new Bytes(new Command.Recap().encode())));
    runToCut(false);
    assertThat(ledger.isDueForRecap()).isFalse();
    saved.keySet().removeIf(store -> !Ledger.isLive(store, ledger.rulesAt(cut).orElseThrow()));
    assertThat(Minutes.read(sum(), Minutes.Part.LASTING)).isEmpty();
    Ledger follower = newLedger();
    follower.catchUp(saved, cut);
    assertThat(follower.rules().catalog().relations())
        .isNotEmpty()
        .isEqualTo(ledger.rules().catalog().relations());
  }

  @Test
  void aRecapForgetsTheOldestQueryVersions() {
    Relation.View.Text text =
        new Relation.View.Text("x".repeat(1000), ZoneOffset.UTC, List.of(), List.of());
    Rel query = new Rel.Values(List.of(Type.BIGINT), List.of());
    for (int ticket = 0; ticket < 11_001; ticket++) {
      String name = "v" + ticket % 100;
      RelationId last =
          ledger.rules().catalog().find(name).map(Relation::id).orElse(Relation.UNASSIGNED);
      Relation.View view =
          new Relation.View(
              last,
              name,
              List.of(new Field("c", Type.BIGINT, true)),
              Optional.empty(),
              text,
              query);
      ledger.close(
          List.of(
              new Bytes(
                  new Command.Define(ticket, new Definition.Replace(List.of(view), List.of()))
                      .encode())));
    }
    ledger.close(List.of(new Bytes(new Command.Recap().encode())));
    CatalogVersion catalog = ledger.rules().catalog();
    List<QueryVersions.Entry> kept =
        catalog.relations().stream()
            .flatMap(view -> catalog.queryVersions(view).entries().stream())
            .toList();
    assertThat(kept).hasSize(100 + 10_000);
    assertThat(kept).filteredOn(entry -> entry.sql().isPresent()).hasSize(100 + 4_000);
    assertThat(catalog.find("v0").orElseThrow().queryVersion()).isEqualTo(111);
  }

  private void keep(List<EncodedRun> runs) {
    Manifest manifest = new Manifest(0, List.of(Segment.inMemory(runs)), () -> {});
    for (long store : manifest.stores()) {
      manifest.scan(
          store,
          SegmentSettings.DEFAULT,
          saved.computeIfAbsent(store, _ -> new ArrayList<>())::add);
    }
  }

  private Batch sum() {
    return Minutes.sum(saved.values().stream().flatMap(List::stream).toList());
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
      ledger.close(word);
    } while (!ledger.isCut(ledger.current() - 1));
    keep(ledger.save(cut, ledger.current() - 1));
    cut = ledger.current() - 1;
    ledger.markSafe(cut);
    return words;
  }

  private Command draw(boolean mayDefine) {
    List<Relation> relations = ledger.rules().catalog().relations();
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
    if (recaps && random.nextInt(300) == 0) {
      return new Command.Upgrade(Level.NEWEST);
    }
    if (recaps && random.nextInt(30) == 0) {
      return new Command.Recap();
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

  private static Ledger newLedger() {
    return new Ledger(
        new Rulebook.Listener() {
          @Override
          public void defined(long ticket, long version, boolean changed) {}

          @Override
          public void rejected(long ticket, SqlException error) {}

          @Override
          public void applied(List<Command.Notice> notices, long version) {}
        },
        0);
  }
}
