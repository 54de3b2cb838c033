package dev.dunlin.cli;

import dev.dunlin.bench.tollgate.QuerySet;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Table;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.RowCensus;
import dev.dunlin.dataflow.ScanDemand;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.engine.control.BuildSettings;
import dev.dunlin.engine.control.HotRoots;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.ListedCatalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Merge;
import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.Segment;
import dev.dunlin.segment.SegmentManifest;
import dev.dunlin.segment.SegmentSettings;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The flows of some shards, which hand each other their rows with no log, table or link. */
final class LoopedShards {
  private static final int CUT_SECONDS = 2;
  private static final int READABLE_SECONDS = 5;
  private static final int SURVEY_EPOCHS = 4;
  private static final boolean FOLLOWS_ALL = Boolean.getBoolean("followAll");

  private final Tables catalog = new Tables(new ArrayList<>());
  private final Planner planner = new SharedPlanner();
  private final Set<RelationId> toWatch = new HashSet<>();
  private Set<RelationId> watched = Set.of();
  private final List<Shard> shards = new ArrayList<>();
  private final Map<Integer, List<List<Section>>> sentByRoute = new HashMap<>();
  private final int epochsPerSecond;
  private long epoch;
  private RowCensus census = new RowCensus();

  LoopedShards(QuerySet queries, int shardCount, int epochsPerSecond) {
    this.epochsPerSecond = epochsPerSecond;
    int lastId = 0;
    for (String statement : QuerySet.schema()) {
      Relation.Table table = (Relation.Table) catalog.bind(statement);
      RelationId id = new RelationId(++lastId);
      catalog
          .relations()
          .add(
              new Relation.Table(
                  id, table.name(), table.fields(), table.primaryKey(), table.defaults()));
      planner.addTable(id, table.primaryKey());
    }
    Set<StandingQuery> subscribed = new HashSet<>(queries.subscribed());
    for (StandingQuery query : queries.queries()) {
      Relation.View view =
          ((Relation.View) catalog.bind(query.createStatement())).withId(new RelationId(++lastId));
      planner.add(view.withQuery(Faults.carry(view, id -> catalog.find(id).orElseThrow())));
      catalog.relations().add(view);
      if (FOLLOWS_ALL || subscribed.contains(query)) {
        toWatch.add(view.id());
      }
    }
    while (shards.size() < shardCount) {
      shards.add(new Shard());
    }
  }

  /** From the next epoch on, the views that the workload follows are watched. */
  void subscribe() {
    watched = toWatch;
  }

  /** Runs one epoch to its end. */
  void run(Table table, Batch written) {
    // As on a node, where all input is decoded from the log, and repeated texts get codes there.
    Batch changes = BatchCodec.read(new WireReader(BatchCodec.encode(written).array()));
    epoch++;
    // A join that multiplies is always built in steps.
    planner.plan().scans().forEach(scan -> planner.moveCursor(scan.operator(), scan.end()));
    RelationId id = catalog.find(table.sqlName()).orElseThrow().id();
    Buckets owners = split(changes, List.of(0));
    for (int index = 0; index < shards.size(); index++) {
      ShardFlow flow = shards.get(index).flow;
      Batch own = owners.take(changes, index);
      flow.open(epoch, planner.endEpoch(), watched, Map.of(id, own));
      if (isCut()) {

        shards.get(index).state.cutAt(epoch);
      }
      long oldest = epoch - (long) READABLE_SECONDS * epochsPerSecond;
      flow.forgetBefore(oldest);
      shards.get(index).state.forgetBefore(oldest);
    }
    while (shards.stream().anyMatch(shard -> shard.finished < epoch)) {
      shards.forEach(shard -> shard.flow.advance());
    }
    for (int index = 0; index < shards.size(); index++) {
      shards
          .get(index)
          .tables
          .computeIfAbsent(id, _ -> new ArrayList<>())
          .add(owners.take(changes, index));
    }
    shards.forEach(Shard::tidy);
    if (epoch % SURVEY_EPOCHS == 0) {
      followSurveys();
    }
  }

  /** Changes the plan as a node would. No table counts as large, so each move takes one epoch. */
  private void followSurveys() {
    List<Survey> surveys = shards.stream().map(shard -> shard.flow.survey(false)).toList();
    for (BuildOrder order :
        new HotRoots(BuildSettings.DEFAULT, shards.size())
            .orders(surveys, planner.plan(), Map.of())) {
      switch (order) {
        case BuildOrder.Spread spread -> planner.spread(spread.operator());
        case BuildOrder.Gather gather -> planner.gather(gather.operator());
        case BuildOrder.MovePrefilter move -> planner.moveThreshold(move.operator(), move.order());
        default -> throw new IllegalStateException("not an order for a root: " + order);
      }
    }
  }

  /** Counts what is sent and stored from now on. */
  RowCensus startCensus() {
    census = new RowCensus();
    return census;
  }

  long stateBytes() {
    return shards.stream().mapToLong(shard -> shard.flow.bytes()).sum();
  }

  private boolean isCut() {
    return epoch % ((long) CUT_SECONDS * epochsPerSecond) == 0;
  }

  private Buckets split(Batch rows, List<Integer> key) {
    long[] hashes = Hashing.hash(rows.columns(key), rows.size());
    int[] owners = new int[hashes.length];
    Arrays.setAll(owners, row -> (int) Math.unsignedMultiplyHigh(hashes[row], shards.size()));
    return new Buckets(owners, shards.size());
  }

  private void exchange(int route, List<List<Section>> bySender) {
    Map<List<Object>, List<Section>> byLane = new LinkedHashMap<>();
    for (List<Section> sections : bySender) {
      sections.forEach(section ->
          byLane
              .computeIfAbsent(List.of(section.lane(), section.target()), _ -> new ArrayList<>())
              .add(section));
    }
    List<List<Section>> byShard =
        shards.stream().<List<Section>>map(_ -> new ArrayList<>()).toList();
    for (List<Section> lane : byLane.values()) {
      Section first = lane.getFirst();
      Batch rows = Batch.concat(lane.stream().map(Section::rows).toList());
      census.addSent(planner.plan(), route, first.lane(), rows);
      if (!(first.target() instanceof Section.ByKey(List<Integer> key))) {
        byShard.forEach(sections -> sections.add(first.withRows(rows)));
        continue;
      }
      Buckets owners = split(rows, key);
      for (int index = 0; index < shards.size(); index++) {
        if (owners.size(index) > 0) {
          byShard.get(index).add(first.withRows(owners.take(rows, index)));
        }
      }
    }
    for (int index = 0; index < shards.size(); index++) {
      shards.get(index).flow.deliver(route, epoch, byShard.get(index));
    }
  }

  private record Tables(List<Relation> relations) implements ListedCatalog {
    Relation bind(String sql) {
      Statement statement = Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(this));
      return ((Definition.Create) ((Statement.Define) statement).definition()).relation();
    }
  }

  private final class Shard implements ShardFlow.Shard {
    private final int index = shards.size();
    private final LsmTree state = new LsmTree(this::holds, SegmentSettings.DEFAULT);
    private final ShardFlow flow = new SharedPlanner().plan().newFlow(this);

    private final List<Segment> segments = new ArrayList<>();
    private final Map<RelationId, List<Batch>> tables = new HashMap<>();
    private long finished;

    void tidy() {
      while (flow.needsSweeping()) {
        flow.sweep();
      }
      if (isCut()) {
        state.seal(epoch);
      }
      while (state.hasWork()) {
        state.advance();
      }
      state.takeCheckpoints().forEach(this::save);
    }

    /** Keeps the segments in memory, and merges them as a node would. */
    private void save(LsmTree.Checkpoint checkpoint) {
      segments.add(Segment.inMemory(checkpoint.runs()));
      checkpoint.runs().forEach(run -> census.addStored(planner.plan(), run.info()));
      while (true) {
        SegmentManifest manifest =
            new SegmentManifest(checkpoint.through(), List.copyOf(segments), () -> {});
        MergePolicy.Choice choice =
            MergePolicy.DEFAULT.choose(manifest, _ -> true, _ -> true).orElse(null);
        if (choice == null) {
          state.offer(manifest);
          return;
        }
        Merge merge = new Merge(manifest, choice, _ -> true, this::holds, SegmentSettings.DEFAULT);
        segments.subList(choice.from(), choice.to()).clear();
        segments.add(choice.from(), Segment.inMemory(merge));
      }
    }

    @Override
    public double ringShare() {
      return 1.0 / shards.size();
    }

    @Override
    public LsmTree state() {
      return state;
    }

    @Override
    public boolean holds(long hash) {
      return Math.unsignedMultiplyHigh(hash, shards.size()) == index;
    }

    @Override
    public void scanTable(
        RelationId table, long at, Arc arc, ScanDemand demand, Consumer<Batch> rows) {
      if (tables.containsKey(table)) {
        rows.accept(arc.select(Folding.consolidate(Batch.concat(tables.get(table))), List.of(0)));
      }
    }

    @Override
    public void send(int route, long at, List<Section> sections) {
      List<List<Section>> bySender = sentByRoute.computeIfAbsent(route, _ -> new ArrayList<>());
      bySender.add(sections);
      if (bySender.size() == shards.size()) {
        exchange(route, sentByRoute.remove(route));
      }
    }

    @Override
    public void changed(RelationId view, long at, Batch changes) {}

    @Override
    public void stageFinished(int stage, long at) {}

    @Override
    public void epochFinished(long at) {
      finished = at;
    }
  }
}
