package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.KeySamples;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.SlicedScan;
import dev.dunlin.engine.lookup.PlanningCost;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Lookup;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.ChangeRange;
import dev.dunlin.engine.machine.protocol.HotKeys;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.engine.machine.protocol.Uses;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Violations;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Answers gateways' questions from one shard's state, at versions that it has finished. */
final class Answers {
  /**
   * Listing keys holds up the worker, and a scan does not. So past this, a read's fragments scan.
   */
  private static final long LISTING_COST_MAX = 200_000;

  private final Shard shard;
  private final KeySamples samples;
  private final Tables tables;
  private final ShardFlow flow;
  private final ChangeHistory kept;
  private final Footprint footprint;
  private final LongSupplier passBytesMax;

  private long forgottenBefore;

  Answers(
      Shard shard,
      Tables tables,
      ShardFlow flow,
      ChangeHistory kept,
      KeySamples samples,
      Footprint footprint,
      LongSupplier passBytesMax) {
    this.passBytesMax = passBytesMax;
    this.footprint = footprint;
    this.samples = samples;
    this.shard = shard;
    this.tables = tables;
    this.flow = flow;
    this.kept = kept;
  }

  /** No new read may be of a version before the first, and none under way is before the second. */
  void forgetBefore(long version, long unread) {
    forgottenBefore = Math.max(forgottenBefore, version);

    flow.forgetBefore(unread);
  }

  /** Prepares a one-off query's fragments. Throws an error for the client. */
  LongRead begin(
      Message.Ask ask, List<Rel> fragments, EpochCatalog epochCatalog, Allowance allowance) {
    if (fragments.size() == 1
        && fragments.getFirst() instanceof Rel.Scan scan
        && epochCatalog.catalog().find(scan.relation()).isEmpty()
        && flow.endsAt(scan.relation(), ask.version())) {
      LongRead.Slices rows = lastRows(scan, ask.version(), epochCatalog.catalog());
      return new LongRead(ask, List.of(), fragments, List.of(rows), allowance);
    }
    if (fragments.size() == 1
        && isBuilding(scanOf(fragments.getFirst()).relation(), epochCatalog)) {
      LongRead.Slices rows = backfilled(scanOf(fragments.getFirst()), ask.version());
      return new LongRead(ask, List.of(), fragments, List.of(rows), allowance);
    }
    List<RelationId> origins =
        fragments.stream()
            .map(fragment -> epochCatalog.catalog().require(scanOf(fragment).relation()).origin())
            .toList();
    List<LongRead.Slices> inputs = new ArrayList<>(fragments.size());
    Map<RelationId, Optional<PinnedTable>> pinned = new HashMap<>();
    try {
      long listingCost = 0;
      for (Rel fragment : fragments) {
        boolean mayLookUp = listingCost <= LISTING_COST_MAX;
        inputs.add(input(fragment, mayLookUp, ask.version(), epochCatalog, pinned));
        listingCost +=
            mayLookUp && fragments.size() > 1 ? PlanningCost.of(fragment, LISTING_COST_MAX / 2) : 0;
      }
      return new LongRead(ask, origins, fragments, inputs, allowance);
    } catch (RuntimeException | DamagedSegmentError failure) {
      inputs.forEach(LongRead.Slices::close);
      throw failure;
    }
  }

  /** For all questions but those for {@link #begin}. {@code rules} are of a finished epoch. */
  Message.Reply answer(Message.Ask ask, EpochCatalog epochCatalog, Allowance allowance) {
    long version = ask.version();
    try {
      return new Message.Answered(
          ask.ticket(),
          shard.id(),
          switch (ask.question()) {
            case Question.Rows _, Question.More _, Question.Withdrawal _ ->
                throw new IllegalArgumentException("it has no answer at once: " + ask);
            case Question.Samples _ ->
                List.of(
                    Tagged.of(0, HotKeys.ofShard(samples.recent(version), epochCatalog.plan())));
            case Question.OldUses old ->
                tables.oldUses(old.names(), epochCatalog).stream()
                    .mapToObj(tag -> Tagged.of(tag, Batch.empty(List.of())))
                    .toList();
            case Question.StagedKeys keys -> stagedKeys(ask.gateway(), keys);
            case Question.Tombstones graves -> tables.tombstones(graves).stream().toList();
            case Question.SourcePlace place ->
                List.of(Tagged.of(tables.nextPlace(place), Batch.empty(List.of())));
            case Question.SourceTie tie ->
                tables.anyTie(tie).stream().map(row -> Tagged.of(0, row)).toList();
            case Question.SourceLosers losers ->
                tables.losers(losers).stream().map(rows -> Tagged.of(0, rows)).toList();
            case Question.Written written ->
                tables.mayBeWritten(written, version)
                    ? List.of(Tagged.of(0, Batch.empty(List.of())))
                    : List.of();
            case Question.Uses _ -> List.of(Tagged.of(0, Uses.ofShard(flow.uses())));
            // The event loop has those.
            case Question.Governs _, Question.Notes _, Question.Sessions _ -> List.of();
            case Question.History history -> history(history, epochCatalog, allowance);
            case Question.Difference difference -> difference(difference, version, epochCatalog);
          });
    } catch (RuntimeException failure) {
      // A question changes no state, so even a bug in answering one only fails it.
      return new Message.Failed(ask.ticket(), SqlException.of(failure));
    }
  }

  /** Nothing, if the stage or its table is gone. The tag is where the arc ends. */
  private List<Tagged> stagedKeys(NodeId gateway, Question.StagedKeys question) {
    StagedRows rows = tables.stagingTables.find(question.stage()).orElse(null);
    if (rows == null) {
      return List.of();
    }
    // Steps vary, and one that passes the whole bound floods its views.
    long stepBytes = Math.max(question.stepBytesMin(), passBytesMax.getAsLong() / 2);
    Arc arc = rows.pace.next(gateway, question, footprint, stepBytes);
    boolean isAsked =
        shard.first() <= question.lastPoint() && question.firstPoint() <= shard.last();
    return List.of(Tagged.of(arc.to(), rows.keysOn(isAsked ? arc : Arc.EMPTY, question.kinds())));
  }

  private LongRead.Slices input(
      Rel fragment,
      boolean mayLookUp,
      long version,
      EpochCatalog epochCatalog,
      Map<RelationId, Optional<PinnedTable>> pinned) {
    Rel.Scan scan = scanOf(fragment);
    Optional<Probe> keys =
        mayLookUp
            ? Lookup.of(fragment, epochCatalog).map(lookup -> lookup.within(shard))
            : Optional.empty();
    if (keys.isEmpty() && canBeSliced(scan, epochCatalog)) {
      return slices(fragment, version, epochCatalog.catalog(), pinned);
    }
    if (keys.isPresent() && flow.isLive(scan.relation())) {
      requireKept(scan.relation(), version, epochCatalog.catalog());
      Optional<SlicedScan> partitions =
          flow.lookUpInSlices(
              scan.relation(),
              scan.types().size(),
              version,
              keys.get(),
              epochCatalog.catalog().require(scan.relation()).kind() == Relation.Kind.INDEX);
      if (partitions.isPresent()) {
        return slicesOf(partitions.get());
      }
    }
    // The read holds its version from now on, even if it has to wait for its turn.
    requireKept(scan.relation(), version, epochCatalog.catalog());
    return rows -> {
      scan(scan, version, keys, epochCatalog.catalog(), rows);
      return false;
    };
  }

  private List<Tagged> history(
      Question.History question, EpochCatalog epochCatalog, Allowance allowance) {
    List<Tagged> answer = new ArrayList<>();
    for (int place = 0; place < question.ranges().size(); place++) {
      ChangeRange range = question.ranges().get(place);
      for (Tagged all :
          kept.between(range.relation(), range.after(), range.through(), epochCatalog.watches())
              .orElseGet(() -> List.of(Tagged.of(ChangeRange.NOT_KEPT, Batch.empty(List.of()))))) {
        Tagged changes = range.select(all);
        allowance.take(changes);
        answer.add(changes.withTag(ChangeRange.tag(place, changes.tag())));
      }
    }
    return answer;
  }

  private List<Tagged> difference(
      Question.Difference question, long version, EpochCatalog epochCatalog) {
    CatalogVersion catalog = epochCatalog.catalog();
    Rel.Scan relation =
        catalog.findByOrigin(question.relation()).orElseThrow(Violations::dropped).scan();
    if (canBeSliced(relation, epochCatalog)) {
      try (LongRead.Slices before = slices(relation, question.after(), catalog, new HashMap<>());
          LongRead.Slices after = slices(relation, version, catalog, new HashMap<>())) {
        return List.of(Tagged.of(version, before.changesTo(after, relation.types())));
      }
    }
    requireKept(relation.relation(), question.after(), catalog);
    List<Batch> both = new ArrayList<>(List.of(Batch.empty(relation.types())));
    scan(relation, question.after(), Optional.empty(), catalog, rows -> both.add(rows.negate()));
    scan(relation, version, Optional.empty(), catalog, both::add);
    return List.of(Tagged.of(version, Folding.consolidate(Batch.concat(both))));
  }

  private void scan(
      Rel.Scan scan,
      long version,
      Optional<Probe> keys,
      CatalogVersion catalog,
      Consumer<Batch> out) {
    RelationId relation = scan.relation();
    if (catalog.isTable(relation)) {
      tables.scan(scan, version, keys, out);
    } else if (!flow.scan(relation, scan.types().size(), version, keys, out)) {
      // The flow has gone on to an epoch without the view. The client's next try finds out why.
      throw Violations.replaced(catalog.require(relation).name());
    }
  }

  private void requireKept(RelationId relation, long version, CatalogVersion catalog) {
    // A suspended view has only one version, and keeps it, also under its next query version.
    if (version < Math.max(forgottenBefore, catalog.firstVersion(relation))
        && !flow.endsAt(relation, version)) {
      throw Violations.notKept();
    }
  }

  private boolean canBeSliced(Rel fragment, EpochCatalog epochCatalog) {
    RelationId relation = scanOf(fragment).relation();
    return Lookup.of(fragment, epochCatalog).isEmpty()
        && (epochCatalog.catalog().isTable(relation)
            || flow.isLive(relation)
            || flow.isSuspended(relation));
  }

  /** {@code pinned} has the tables that the read's earlier fragments scan. */
  private LongRead.Slices slices(
      Rel fragment,
      long version,
      CatalogVersion catalog,
      Map<RelationId, Optional<PinnedTable>> pinned) {
    Rel.Scan scan = scanOf(fragment);
    requireKept(scan.relation(), version, catalog);
    if (catalog.isTable(scan.relation())) {
      return pinned
          .computeIfAbsent(scan.relation(), table -> tables.pin(table, version))
          .<LongRead.Slices>map(table -> table.slices(scan, ScanDemand.of(fragment)))
          .orElse(_ -> false);
    }

    return slicesOf(flow.scanInSlices(scan.relation(), scan.types().size(), version));
  }

  private static boolean isBuilding(RelationId view, EpochCatalog epochCatalog) {
    return epochCatalog.catalog().find(view).isEmpty()
        && epochCatalog.building().stream()
            .flatMap(change -> change.views().stream())
            .anyMatch(each -> each.id().equals(view));
  }

  /** The rows of a view that is built and not live yet. Its change may be given up at any time. */
  private LongRead.Slices backfilled(Rel.Scan view, long version) {
    if (version < forgottenBefore || !flow.isLive(view.relation())) {
      throw Violations.notKept();
    }
    return slicesOf(
        flow.scanInSlices(view.relation(), view.types().size(), version),
        () -> {
          if (!flow.isLive(view.relation())) {
            throw Violations.notKept();
          }
        });
  }

  /** Those of a past query version. */
  private LongRead.Slices lastRows(Rel.Scan past, long version, CatalogVersion catalog) {
    RelationId view = past.relation();
    return slicesOf(
        flow.scanInSlices(view, past.types().size(), version),
        () -> {
          if (!flow.endsAt(view, version)) {
            // A query that the switch has overtaken is bound again, and a subscriber tries again.
            throw catalog.whyGone(view);
          }
        });
  }

  private static LongRead.Slices slicesOf(SlicedScan view) {
    return slicesOf(view, () -> {});
  }

  /** {@code check} runs before each slice, and may throw an error for the client. */
  private static LongRead.Slices slicesOf(SlicedScan view, Runnable check) {
    return new PinnedSlices(
        view.pins(),
        false,
        rows -> {
          check.run();
          view.advance(rows);
          return !view.isDone();
        });
  }

  private static Rel.Scan scanOf(Rel fragment) {
    return fragment instanceof Rel.Scan scan ? scan : scanOf(Rels.inputs(fragment).getFirst());
  }
}
