package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Pages;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Keeps the answers to a query's fragments as they come, by shard. Any thread may call. */
final class SpooledPages implements Pages {
  private record Part(ShardId shard, int fragment, long place) {}

  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final Spool spool;
  private final RelationId table;
  private final long version;
  private final Function<Query, SplitQuery> splits;
  private final List<Part> parts = new ArrayList<>();
  private List<Shard> shards = List.of();

  SpooledPages(
      GatewayContext gatewayContext,
      ScatterGather scatterGather,
      Spool spool,
      RelationId table,
      long version,
      Function<Query, SplitQuery> splits) {
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
    this.spool = spool;
    this.table = table;
    this.version = version;
    this.splits = splits;
  }

  /** Throws an error for the client if the disk has no room. */
  synchronized void add(List<Tagged> answers) {
    for (Tagged rows : answers) {
      parts.add(new Part(rows.maker().orElseThrow(), (int) rows.tag(), spool.end()));
      spool.add(rows.encodedRows());
    }
  }

  /**
   * Takes the shards that have answered. A split has a question asked again, so they are the
   * ring's.
   */
  synchronized void endWith(List<Shard> ring) {
    shards = ring;
    if (!idsOf(ring).containsAll(parts.stream().map(Part::shard).toList())) {
      throw GatewayContext.unavailable();
    }
  }

  @Override
  public synchronized List<Shard> shards() {
    return shards;
  }

  @Override
  public CompletableFuture<Database.Answer> finish(Query query, List<Shard> page) {
    SplitQuery split = splits.apply(query);
    List<Tagged> rows = load(split, idsOf(page));
    CompletableFuture<Database.Answer> result = new CompletableFuture<>();
    scatterGather.hold(rows, result);
    gatewayContext.queries.execute(
        new LastStep<>(
            rows, () -> new Database.Answer(version, false, Reads.finish(split, rows)), result));
    return result;
  }

  /** Throws as a read would whose answer is too large. */
  private synchronized List<Tagged> load(SplitQuery split, Set<ShardId> page) {
    List<Boolean> isOfTable =
        split.fragments().stream()
            .map(fragment -> Rels.relations(fragment).contains(table))
            .toList();
    Allowance allowance = scatterGather.newAllowance();
    List<Tagged> rows = new ArrayList<>();
    for (Part part : parts) {
      if (!isOfTable.get(part.fragment()) || page.contains(part.shard())) {
        spool.seek(part.place());
        rows.add(new Tagged(part.fragment(), spool.nextEncoded(), Optional.empty()));
        allowance.take(rows.getLast());
      }
    }
    return rows;
  }

  private static Set<ShardId> idsOf(List<Shard> some) {
    return some.stream().map(Shard::id).collect(Collectors.toSet());
  }
}
