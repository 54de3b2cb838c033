package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Routes;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.shard.ShardWorker;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.StateTree;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Takes a shard over in private: opens it at a cut, replays some of its log, and throws all away.
 * The shard gets only the rows that it sends itself, as if the others had had no input.
 */
final class Rehearsal implements ShardWorker.Hub, ShardWorker.Trunk {
  /** Whole epochs of a shard's log from a cut on, all of which {@code rules} govern. */
  record Script(Ring ring, Shard shard, long cut, Rules rules, List<Entry> entries) {}

  private final Script script;
  private final Executor hub;
  private final Resident resident;
  private final Runnable ended;

  Rehearsal(
      Script script,
      Executor hub,
      BiFunction<Shard, ShardWorker.Hub, Resident> newResident,
      Runnable ended) {
    this.script = script;
    this.hub = hub;
    this.ended = ended;
    resident = newResident.apply(script.shard(), this);
  }

  void start(Archive archive) {
    archive.open(
        resident.id(),
        script.cut(),
        resident.sieve(script.rules()),
        new Checkpoints.Reader<>() {
          @Override
          public void done(Manifest manifest) {
            hub.execute(() -> open(manifest));
          }

          @Override
          public void gone() {
            hub.execute(Rehearsal.this::end);
          }

          @Override
          public boolean isCancelled() {
            return resident.abandoned;
          }
        });
  }

  void end() {
    if (!resident.abandoned) {
      resident.abandon();
      ended.run();
    }
  }

  private void open(Manifest manifest) {
    if (resident.abandoned) {
      manifest.release().run();
    } else {
      resident.worker().open(manifest, script.rules(), this::play);
    }
  }

  private void play() {
    resident.loaded(script.cut());
    long[] neededAfter = new long[script.ring().roster().shards().size()];
    Arrays.fill(neededAfter, Long.MAX_VALUE);
    neededAfter[script.ring().indexOf(script.shard().first())] = script.cut();
    resident.worker().connect(this, script.ring(), neededAfter, Long.MAX_VALUE);
    for (Entry entry : script.entries()) {
      switch (entry) {
        case Entry.Input input -> resident.take(input.payload(), script.rules(), true);
        case Entry.Close _ -> resident.close(script.rules(), false);
      }
    }
  }

  @Override
  public void send(ShardId shard, int route, long epoch, List<Section> sections) {
    if (route >= 0 || Routes.isOfSwitch(route)) {
      resident.worker().deliver(route, epoch, sections);
    }
  }

  @Override
  public void whenClear(Runnable task) {
    task.run();
  }

  @Override
  public void finished(ShardId shard, long epoch) {
    if (epoch == resident.closed()) {
      end();
    }
  }

  @Override
  public void damaged(ShardId shard, String why) {
    end();
  }

  @Override
  public void reply(NodeId gateway, Message.Reply reply) {}

  @Override
  public void cut(ShardId shard, StateTree.Checkpoint checkpoint) {}
}
