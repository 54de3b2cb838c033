package dev.dunlin.backup;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.serve.direct.BackupJobs;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;

/** Runs a {@link Job} on a node, with the place's settings that the command has sent. */
public final class NodeJobs implements BackupJobs {
  /** The state of a {@link BackupException} on its way to the command. */
  static final String PLACE_FAILED = "58030";

  /** A node that cannot load for so long leaves the job to another. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A job of the backup with this number and id. */
  record Order(String place, Map<String, String> settings, int number, String id, Job job) {}

  @Override
  public String run(String encoded, Backups backups) {
    Order order = BackupFiles.JSON.readValue(encoded, Order.class);
    try (Place place = Place.of(order.place(), order.settings())) {
      Repository repository = new Repository(place);
      // Otherwise a folder of that name on each node's own disk would take the files.
      if (!repository.hasClaim(order.number(), order.id())) {
        throw new BackupException(
            "the node does not see this backup in %s. With --by-nodes, every node needs the same place as the command"
                .formatted(place));
      }
      Own cluster = new Own(backups, HexFormat.fromHexDigitsToLong(order.id()));
      return BackupFiles.JSON.writeValueAsString(order.job().run(repository.files, cluster));
    } catch (BackupException failure) {
      throw new SqlException(PLACE_FAILED, String.valueOf(failure.getMessage()));
    } catch (InterruptedException _) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the command has gone");
    }
  }

  private record Own(Backups backups, long backup) implements Job.Cluster {
    @Override
    public byte[] read(ShardId shard, int segment, long offset, int length)
        throws InterruptedException {
      return Members.await(backups.read(backup, shard, segment, offset, length)).array();
    }

    @Override
    public void load(BackupBlock block) throws InterruptedException {
      for (long startNanos = System.nanoTime(); ; Thread.sleep(PAUSE)) {
        try {
          var _ = Members.await(backups.load(backup, block));
          return;
        } catch (SqlException error) {
          if (!Members.isPassing(error) || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
            throw error;
          }
        }
      }
    }
  }
}
