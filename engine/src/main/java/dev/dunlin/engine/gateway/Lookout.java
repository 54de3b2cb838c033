package dev.dunlin.engine.gateway;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.Workings;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.message.Uses;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Asks the cluster what only those who watch it want to know. Called on the hub. */
record Lookout(Desk desk, Gathers gathers) {
  /** Every shard has every operator, so asking all would not scale. */
  private static final int SHARDS_SAMPLED_MAX = 32;

  void notes(CompletableFuture<Map<NodeId, LongColumn>> result) {
    ask(
        new Question.Notes(),
        Optional.empty(),
        result,
        answers -> {
          Map<NodeId, LongColumn> notes = new TreeMap<>();
          answers.forEach(
              note -> notes.put(new NodeId((int) note.tag()), (LongColumn) note.rows().column(0)));
          return notes;
        });
  }

  void workings(Rules rules, CompletableFuture<Workings> result) {
    List<Shard> all = desk.place().ring().roster().shards();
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
        result,
        answers -> new Workings(share, Uses.ofCluster(answers), operatorsByView(rules)));
  }

  private static Map<String, List<Integer>> operatorsByView(Rules rules) {
    Map<String, List<Integer>> operators = new TreeMap<>();
    for (Relation relation : rules.catalog().relations()) {
      if (relation instanceof Relation.View && rules.plan().suspension(relation.id()).isEmpty()) {
        operators.put(relation.name(), rules.plan().operatorsOf(relation.id()));
      }
    }
    return operators;
  }

  private <T> void ask(
      Question question,
      Optional<LongColumn> homes,
      CompletableFuture<T> result,
      Function<List<Tagged>, T> summary) {
    Cluster cluster = desk.cluster();
    if (cluster == null || !gathers.hasRoom()) {
      result.completeExceptionally(Desk.unavailable());
      return;
    }
    gathers.ask(
        cluster.finished(),
        question,
        homes,
        answers -> desk.compute(result, () -> summary.apply(answers)),
        result::completeExceptionally);
  }
}
