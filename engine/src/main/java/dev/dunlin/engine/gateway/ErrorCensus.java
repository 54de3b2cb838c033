package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.operators.ErrorCount;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.WindowFinder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the views' rows that are in error. Most views compute their last columns only when they
 * are read, so a count takes a scan. Scans run only after somebody has asked, one at a time, and
 * for a small part of the time. A view that is not reached soon keeps its last count.
 */
final class ErrorCensus {
  private static final long ANSWER_WAIT_MILLIS = 1_000;

  /** It rests this many times as long as it has scanned, once its credit is used up. */
  private static final long REST_FACTOR = 50;

  private static final long CREDIT_MILLIS = 2_000 * REST_FACTOR;

  private record Asker(CompletableFuture<Map<RelationId, Long>> result, long sinceMillis) {}

  private final GatewayContext gatewayContext;
  private final Reads reads;
  private final Map<RelationId, Boolean> mayFail = new ConcurrentHashMap<>();

  // The event loop's own.
  private final Map<RelationId, Long> counts = new HashMap<>();
  private final LinkedHashMap<RelationId, Query> due = new LinkedHashMap<>();
  private final List<Asker> askers = new ArrayList<>();
  private boolean isScanning;
  private boolean needsFreshRead;
  private long restedAtMillis = Long.MIN_VALUE / 2;

  ErrorCensus(GatewayContext gatewayContext, Reads reads) {
    this.gatewayContext = gatewayContext;
    this.reads = reads;
  }

  /** Call on a client's thread, since it may look through the plans of thousands of views. */
  void ask(EpochCatalog epochCatalog, CompletableFuture<Map<RelationId, Long>> result) {
    List<Relation.View> live =
        epochCatalog.catalog().relations().stream()
            .filter(Relation.View.class::isInstance)
            .map(Relation.View.class::cast)
            .filter(view -> epochCatalog.plan().suspension(view.id()).isEmpty())
            .toList();
    Set<RelationId> ids = live.stream().map(Relation::id).collect(Collectors.toSet());
    mayFail.keySet().retainAll(ids);
    Function<RelationId, Relation> relations = epochCatalog.catalog()::require;
    Map<RelationId, Query> fallible = new LinkedHashMap<>();
    live.stream()
        .filter(view ->
            mayFail.computeIfAbsent(
                view.id(), _ -> Faults.mayFail(view, relations) || Faults.maySkip(view, relations)))
        .forEach(view -> fallible.put(view.id(), countOf(view, relations)));
    gatewayContext.eventLoop.execute(() -> begin(ids, fallible, result));
  }

  /** A view that leaves such rows out keeps no trace of them, so its query has to run once. */
  private static Query countOf(Relation.View view, Function<RelationId, Relation> relations) {
    return view.skipsErrors()
        ? ErrorCount.query(
            Faults.carry(
                new WindowFinder(relations.andThen(Optional::of)).mark(view),
                relations,
                view.key()))
        : ErrorCount.query(view);
  }

  private void begin(
      Set<RelationId> live,
      Map<RelationId, Query> fallible,
      CompletableFuture<Map<RelationId, Long>> result) {
    counts.keySet().retainAll(live);
    due.keySet().retainAll(live);
    // Those that were not reached last time stay in front.
    fallible.forEach(due::putIfAbsent);
    live.stream().filter(view -> !due.containsKey(view)).forEach(view -> counts.put(view, 0L));
    needsFreshRead = true;
    askers.add(new Asker(result, gatewayContext.nowMillis()));
    advance();
  }

  void advance() {
    long now = gatewayContext.nowMillis();
    boolean isResting = restedAtMillis - now > CREDIT_MILLIS;
    if (!isScanning && !isResting && !due.isEmpty() && gatewayContext.cluster() != null) {
      Map.Entry<RelationId, Query> first = due.pollFirstEntry();
      scan(first.getKey(), first.getValue());
    }
    askers.removeIf(asker -> {
      boolean isAnswered = !isScanning || now - asker.sinceMillis() >= ANSWER_WAIT_MILLIS;
      if (isAnswered) {
        asker.result().complete(new HashMap<>(counts));
      }
      return isAnswered;
    });
  }

  private void scan(RelationId view, Query count) {
    long startMillis = gatewayContext.nowMillis();
    CompletableFuture<Database.Answer> answer = new CompletableFuture<>();
    var _ =
        answer.whenComplete(
            (rows, _) -> gatewayContext.eventLoop.execute(() -> scanned(view, rows, startMillis)));
    isScanning = true;
    reads.start(count, 0, !needsFreshRead, false, answer);
    needsFreshRead = false;
  }

  private void scanned(RelationId view, Database.@Nullable Answer answer, long startMillis) {
    long now = gatewayContext.nowMillis();
    isScanning = false;
    restedAtMillis = Math.max(restedAtMillis, now) + REST_FACTOR * (now - startMillis);
    if (answer == null) {
      counts.remove(view);
    } else {
      counts.put(view, ErrorCount.of(answer.rows()).errorRows());
    }
    advance();
  }
}
