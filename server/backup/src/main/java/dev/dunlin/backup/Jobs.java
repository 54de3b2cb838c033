package dev.dunlin.backup;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.serve.direct.BackupCall;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the jobs of one backup or restore, in the command or on the nodes. */
record Jobs(Mover mover, Members members, BackupFiles files, int number, String id) {
  /** Does one task for each item, as many at once as the mover can take. */
  <T> void forEach(
      List<T> items, Workers.Task<T> task, Supplier<String> progress, Consumer<String> report)
      throws InterruptedException {
    Queue<T> left = new ConcurrentLinkedQueue<>(items);
    int count = mover == Mover.NODES ? items.size() : Workers.countInHeap();
    Workers.forEach(left, count, task, progress, report);
  }

  /** Runs a job that reads from one member. */
  Job.Result runOn(Members.Member member, Job job) throws InterruptedException {
    return member.inTurn(() ->
        mover == Mover.COMMAND
            ? job.run(files, new Calls(Optional.of(member)))
            : send(member, job));
  }

  /** Runs a job that needs no certain member, and does it again if its node fails. */
  Job.Result run(Job job) throws InterruptedException {
    return mover == Mover.COMMAND
        ? job.run(files, new Calls(Optional.empty()))
        : members.call(
            member -> runOn(member, job), members::all, Optional.empty(), Members::isPassing);
  }

  private Job.Result send(Members.Member member, Job job) throws InterruptedException {
    String order =
        BackupFiles.JSON.writeValueAsString(
            new NodeJobs.Order(files.place.toString(), files.place.settings(), number, id, job));
    try {
      return BackupFiles.JSON.readValue(
          Members.await(member.ask(BackupCall.job(order))), Job.Result.class);
    } catch (SqlException error) {
      if (error.state().equals(NodeJobs.PLACE_FAILED)) {
        throw new BackupException("on %s: %s".formatted(member.address, error.getMessage()));
      }
      throw error;
    }
  }

  private final class Calls implements Job.Cluster {
    private final long backup = HexFormat.fromHexDigitsToLong(id);
    private final Optional<Members.Member> holder;

    Calls(Optional<Members.Member> holder) {
      this.holder = holder;
    }

    @Override
    public byte[] read(ShardId shard, int segment, long offset, int length)
        throws InterruptedException {
      return Members.await(
          holder.orElseThrow().ask(BackupCall.read(backup, shard, segment, offset, length)));
    }

    @Override
    public void load(BackupBlock block) throws InterruptedException {
      var _ = members.call(BackupCall.load(backup, block));
    }
  }
}
