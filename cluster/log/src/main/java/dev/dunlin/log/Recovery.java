package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.Optional;

/**
 * Brings a leader's own copy of a shard to the most recent tail. It hears enough holders, chooses,
 * and then fetches what it lacks a piece at a time.
 *
 * <p>A crash at any point does no harm. Only records that conflict with the chosen log are
 * replaced, and those were never committed; a half-filled copy just has a lower tail.
 */
final class Recovery {
  private final NodeId self;
  private final int shard;
  private final Survey survey;
  private final Storage storage;
  private final Post post;
  private final Runnable chosen;
  private final Runnable done;
  private final Intake intake;
  private boolean isFetching;
  private boolean keepsBase;

  /** {@code chosen} runs once the survey is over, and {@code done} once the tail is here. */
  Recovery(
      Shard shard,
      NodeId self,
      Survey survey,
      Storage storage,
      Post post,
      Runnable chosen,
      Runnable done) {
    this.self = self;
    this.chosen = chosen;
    this.shard = shard.id().number();
    this.survey = survey;
    this.storage = storage;
    this.post = post;
    this.done = done;
    intake = new Intake(storage, this.shard);
    survey.hear(self, storage.recordIndex(this.shard).summary());
  }

  /** A holder that returns may have trimmed records which a cursor here has yet to give. */
  void keepBase(boolean isKept) {
    keepsBase = isKept;
  }

  void hear(NodeId from, Summary summary) {
    if (!survey.hear(from, summary)) {
      return;
    }
    Optional<String> objection = survey.objection();
    if (objection.isPresent()) {
      post.log("the log of shard " + shard + " waits for another roster: " + objection.get());
      return;
    }
    chosen.run();
    if (!keepsBase) {
      storage.moveBase(shard, survey.base());
    }
    isFetching = true;
    fetchAfter(survey.sharedBy(self, storage.recordIndex(shard).base()));
  }

  void take(List<LogRecord> fetched) {
    if (!isFetching || !intake.take(fetched)) {
      return;
    }
    long matched = intake.matched();
    if (matched == survey.tail().index()) {
      fetchAfter(matched);
    } else {
      // Waiting for the sync bounds the memory.
      storage.whenSynced(
          shard,
          () -> {
            storage.recordIndex(shard).release(matched);
            if (matched == intake.matched()) {
              fetchAfter(matched);
            }
          });
    }
  }

  private void fetchAfter(long index) {
    if (index < survey.tail().index()) {
      post.send(survey.source(), new Note.Fetch(shard, index + 1));
    } else {
      isFetching = false;
      done.run();
    }
  }
}
