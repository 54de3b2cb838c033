package dev.dunlin.engine.gateway;

import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Question.OldUses;
import dev.dunlin.plan.SavedCatalog;
import dev.dunlin.plan.Violations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps the names that format 4 has used from being used again. It kept no record of what request a
 * name stood for, so a repeat cannot be told from another write, whose rows would be lost. And with
 * no credentials, or in a transaction, its write had another name than a repeat has now, which
 * would so count twice.
 *
 * <p>Only the shards of its rows know of such a name, also once they have forgotten its outcome. So
 * all shards are asked. Format 5 did not note that a cluster came from format 4, so they are asked
 * in every cluster that an earlier release has run.
 */
final class Format4Names {
  private static final int PRODUCERS_MAX = 10_000;

  private final GatewayContext gatewayContext;
  private final StatisticsCollector statisticsCollector;

  /** For the producers that were lately asked about, a sequence from which all names are new. */
  private final SequencedMap<String, Long> newFrom = new LinkedHashMap<>();

  Format4Names(GatewayContext gatewayContext, StatisticsCollector statisticsCollector) {
    this.gatewayContext = gatewayContext;
    this.statisticsCollector = statisticsCollector;
  }

  /** Has the event loop run the first use of a name, or fails its result. Any thread may call. */
  void unlessUsed(WriteId name, CompletableFuture<?> result, Runnable use) {
    gatewayContext.eventLoop.execute(() -> {
      Long first = newFrom.get(name.producer());
      if (gatewayContext.hasNoOldWrites() || (first != null && first <= name.sequence())) {
        use.run();
      } else {
        ask(name, result, use, gatewayContext.nowMillis());
      }
    });
  }

  private void ask(WriteId name, CompletableFuture<?> result, Runnable use, long sinceMillis) {
    CompletableFuture<List<Long>> answers = new CompletableFuture<>();
    statisticsCollector.oldUses(Stream.of(name, name.unscoped()).distinct().toList(), answers);
    var _ =
        answers.whenComplete((tags, failure) ->
            gatewayContext.eventLoop.execute(() -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (has(tags, OldUses.SCANNING) && !has(tags, OldUses.REGISTERED)) {
                if (Writes.hasWaitedTooLong(gatewayContext, sinceMillis)) {
                  result.completeExceptionally(GatewayContext.unavailable());
                } else {
                  ask(name, result, use, sinceMillis);
                }
              } else if (wasUsed(tags)) {
                result.completeExceptionally(Violations.usedBeforeUpgrade(name.unscoped()));
              } else {
                if (tags.isEmpty()) {
                  noteNew(name);
                }
                use.run();
              }
            }));
  }

  /**
   * A forgotten plain name counts only if the cluster is known to come from format 4. Otherwise it
   * is most likely an administrator's, and must not keep another user from her own.
   */
  private boolean wasUsed(List<Long> tags) {
    SavedCatalog.OldWrites restored = gatewayContext.epochCatalog().restored();
    boolean isOfFormat4 =
        restored == SavedCatalog.OldWrites.SOME
            || gatewayContext.place().ring().roster().histories().lastOfFormat4() > 0;
    return !has(tags, OldUses.REGISTERED)
        && (has(tags, OldUses.USED)
            || (OldUses.showPostOfFormat4(tags)
                && (restored == SavedCatalog.OldWrites.NONE
                    || !has(tags, OldUses.PLAIN_REGISTERED)))
            || (has(tags, OldUses.PLAIN_REMEMBERED) && !has(tags, OldUses.PLAIN_REGISTERED))
            || (has(tags, OldUses.PLAIN_FORGOTTEN) && isOfFormat4));
  }

  private static boolean has(List<Long> tags, long bit) {
    return tags.stream().anyMatch(tag -> (tag & bit) != 0);
  }

  /** All that is older than the upgrade is forgotten, and had lower sequences than this name. */
  private void noteNew(WriteId name) {
    newFrom.putLast(name.producer(), name.sequence());
    if (newFrom.size() > PRODUCERS_MAX) {
      newFrom.pollFirstEntry();
    }
  }
}
