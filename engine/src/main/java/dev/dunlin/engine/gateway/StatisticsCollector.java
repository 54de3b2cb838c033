package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.OperatorUse;
import dev.dunlin.engine.api.Activity;
import dev.dunlin.engine.api.Workings;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.HotKey;
import dev.dunlin.engine.machine.protocol.HotKeys;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.engine.machine.protocol.Uses;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Asks the shards what no query of their rows can tell. Called on the event loop. */
final class StatisticsCollector {
  /** Every shard has every operator, so asking all would not scale. */
  private static final int SHARDS_SAMPLED_MAX = 32;

  private record Request(
      Question question,
      Optional<LongColumn> homes,
      boolean waits,
      long startedAtMillis,
      CompletableFuture<?> result,
      Consumer<List<Tagged>> done) {}

  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final List<Request> waiting = new ArrayList<>();

  StatisticsCollector(GatewayContext gatewayContext, ScatterGather scatterGather) {
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
  }

  /** Tries the waiting questions again. */
  void tick() {
    List<Request> requests = List.copyOf(waiting);
    waiting.clear();
    requests.forEach(this::attempt);
  }

  /** The tags of the shards' answers to {@link Question.OldUses}. */
  void oldUses(List<WriteId> names, CompletableFuture<List<Long>> result) {
    ask(
        new Question.OldUses(names),
        Optional.empty(),
        true,
        result,
        answers -> answers.stream().map(Tagged::tag).toList());
  }

  /** The version that it asks for is no older than any that this node has read. */
  void tombstones(
      Question.Tombstones question, LongColumn hashes, CompletableFuture<List<Batch>> result) {
    ask(
        question,
        Optional.of(hashes),
        true,
        result,
        answers -> answers.stream().map(Tagged::rows).toList());
  }

  void sourceTie(Question.SourceTie question, CompletableFuture<Optional<Batch>> result) {
    ask(
        question,
        Optional.empty(),
        true,
        result,
        answers -> answers.stream().map(Tagged::rows).findFirst());
  }

  void sourceLosers(Question.SourceLosers question, CompletableFuture<List<Batch>> result) {
    ask(
        question,
        Optional.empty(),
        true,
        result,
        answers -> answers.stream().map(Tagged::rows).toList());
  }

  void nextSourcePlace(Question.SourcePlace question, CompletableFuture<Long> result) {
    ask(
        question,
        Optional.empty(),
        true,
        result,
        answers -> answers.stream().mapToLong(Tagged::tag).max().orElse(0));
  }

  /** It waits out a change of roster, as other queries do. */
  void hotKeys(CompletableFuture<List<HotKey>> result) {
    ask(
        new Question.Samples(),
        Optional.empty(),
        true,
        result,
        samples -> HotKeys.ofCluster(samples, gatewayContext.place().ring()));
  }

  void notes(CompletableFuture<Map<NodeId, LongColumn>> result) {
    ask(
        new Question.Notes(),
        Optional.empty(),
        false,
        result,
        answers -> {
          Map<NodeId, LongColumn> notes = new TreeMap<>();
          answers.forEach(
              note -> notes.put(new NodeId((int) note.tag()), (LongColumn) note.rows().column(0)));
          return notes;
        });
  }

  void sessions(OptionalLong toCancel, CompletableFuture<Map<NodeId, List<Activity>>> result) {
    ask(
        new Question.Sessions(toCancel),
        Optional.empty(),
        true,
        result,
        answers -> {
          Map<NodeId, List<Activity>> byNode = new TreeMap<>();
          answers.forEach(rows ->
              byNode
                  .computeIfAbsent(new NodeId((int) rows.tag()), _ -> new ArrayList<>())
                  .addAll(Activity.ofRows(rows.rows())));
          return byNode;
        });
  }

  void workings(EpochCatalog epochCatalog, CompletableFuture<Workings> result) {
    List<Shard> all = gatewayContext.place().ring().roster().shards();
    int count = Math.min(all.size(), SHARDS_SAMPLED_MAX);
    List<Shard> sample =
        IntStream.range(0, count).mapToObj(place -> all.get(place * all.size() / count)).toList();
    double share =
        sample.stream().mapToDouble(shard -> (double) shard.last() - (double) shard.first()).sum()
            / 0x1p64;
    LongColumn homes = new LongColumn(sample.stream().mapToLong(Shard::first).toArray());
    ask(
        new Question.Uses(),
        Optional.of(homes),
        false,
        result,
        answers -> workings(share, Uses.ofCluster(answers), epochCatalog));
  }

  private static Workings workings(
      double share, Map<Integer, OperatorUse> uses, EpochCatalog epochCatalog) {
    Map<String, Integer> tails = new TreeMap<>();
    Map<String, List<Integer>> operators = new TreeMap<>();
    for (Relation relation : epochCatalog.catalog().relations()) {
      if (relation instanceof Relation.View
          && epochCatalog.plan().suspension(relation.id()).isEmpty()) {
        operators.put(relation.name(), epochCatalog.plan().operatorsOf(relation.id()));
        tails.put(relation.name(), OperatorUse.tailOf(relation.id().number()));
      }
    }
    return new Workings(share, uses, operators, tails);
  }

  /**
   * Asks now, or at a later tick if {@code waits}. A monitor would rather show an outage at once.
   */
  private <T> void ask(
      Question question,
      Optional<LongColumn> homes,
      boolean waits,
      CompletableFuture<T> result,
      Function<List<Tagged>, T> summary) {
    attempt(
        new Request(
            question,
            homes,
            waits,
            gatewayContext.nowMillis(),
            result,
            answers -> gatewayContext.compute(result, () -> summary.apply(answers))));
  }

  private void attempt(Request request) {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null && scatterGather.hasRoom()) {
      scatterGather.ask(
          cluster.finished(),
          request.question(),
          request.homes(),
          request.done(),
          error -> failed(request, error));
    } else if (request.waits() && !gatewayContext.outageOutlasts(request.startedAtMillis())) {
      waiting.add(request);
    } else {
      request.result().completeExceptionally(GatewayContext.unavailable());
    }
  }

  /** A shard that has a new owner lacks the version that was asked for. A newer one will do. */
  private void failed(Request request, SqlException error) {
    if (request.waits() && error.state().equals(SqlState.VERSION_TOO_OLD)) {
      waiting.add(request);
    } else {
      request.result().completeExceptionally(error);
    }
  }
}
