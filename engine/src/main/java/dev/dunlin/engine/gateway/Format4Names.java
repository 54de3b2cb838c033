package dev.dunlin.engine.gateway;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.message.Question;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps the names that format 4 has used from being used again. It kept no record of what request a
 * name stood for, so a repeat cannot be told from another write, whose rows would be lost. And with
 * no credentials, or in a transaction, its write had another name than a repeat has now, which
 * would so count twice.
 */
final class Format4Names {
  private final Desk desk;
  private final Lookout lookout;
  private volatile boolean areAllForgotten;

  Format4Names(Desk desk, Lookout lookout) {
    this.desk = desk;
    this.lookout = lookout;
  }

  /** Has the hub run the first use of a name, or fails its result. Any thread may call. */
  void unlessUsed(WriteId name, CompletableFuture<?> result, Runnable use) {
    if (areAllForgotten || desk.place().ring().roster().histories().lastOfFormat4() == 0) {
      desk.hub.execute(use);
      return;
    }
    CompletableFuture<List<Long>> answers = new CompletableFuture<>();
    desk.hub.execute(
        () -> lookout.oldUses(Stream.of(name, name.unscoped()).distinct().toList(), answers));
    var _ =
        answers.whenComplete((tags, failure) ->
            desk.hub.execute(() -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (tags.contains(Question.OldUses.USED)) {
                result.completeExceptionally(used(name.unscoped()));
              } else {
                if (tags.isEmpty()) {
                  areAllForgotten = true;
                }
                use.run();
              }
            }));
  }

  private static SqlException used(WriteId name) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "the name %s:%d was used before the upgrade, and this write was not applied now"
                .formatted(name.producer(), name.sequence()))
        .withDetail(
            "That release kept too little to recognise a repeat. Look at the table for what the first write did, and give a new write a new name.");
  }
}
