package dev.dunlin.cli;

import static dev.dunlin.cli.EveryKind.sql;
import static dev.dunlin.cli.Run.dunlin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Mover;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Pruning;
import dev.dunlin.backup.Repository;
import dev.dunlin.backup.Restore;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Series of backups in one place, which the nodes write and read themselves. */
@Timeout(400)
class IncrementalBackupTest {
  private static final int ROWS = 200_000;
  private static final int ROWS_PER_WRITE = 10_000;
  private static final String SUMS = "SELECT count(*), sum(amount), sum(id * (amount % 7)) FROM t";

  @TempDir private Path folder;
  private final List<LocalCluster> started = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @AfterEach
  void stop() {
    started.forEach(IncrementalBackupTest::kill);
  }

  @Test
  void aSecondBackupSendsLittleAndAKeptOneRestoresAfterAPrune() throws Exception {
    LocalCluster original = startFilled(3);
    Path backups = folder.resolve("backups");
    List<String> second;
    try (Place place = Place.of(backups.toString(), Map.of())) {
      Backup.Outcome first = backUp(original, place, _ -> {});
      assertThat(first.sentBytes()).isEqualTo(first.manifest().bytes());

      // A tenth more, of which some revise stored rows.
      put(original, ROWS - ROWS_PER_WRITE, ROWS + ROWS_PER_WRITE);
      sql(original, "DELETE FROM t WHERE id < 100");
      second = sql(original, SUMS);
      Backup.Outcome next = backUp(original, place, _ -> {});
      assertThat(next.sentBytes()).isBetween(1L, first.sentBytes() / 4);

      // A file that has been lost is sent again, by the command as by the nodes.
      Files.delete(backups.resolve(first.manifest().files().getLast().name()));
    }
    dunlin("backups", "--in", backups, "--check").assertFailure("is missing");
    put(original, 0, ROWS_PER_WRITE);
    List<String> third = sql(original, SUMS);
    dunlin("backup", "--connect", contact(original).getFirst(), "--to", backups).assertSuccess();
    dunlin("backups", "--in", backups, "--check").assertSuccess();
    sql(original, "DELETE FROM t WHERE id BETWEEN 200 AND 300");
    dunlin("backup", "--connect", contact(original).getFirst(), "--to", backups, "--by-nodes")
        .assertSuccess();
    kill(original);

    dunlin("prune", "--in", backups, "--keep=0").assertFailure("at least one");
    assertThat(dunlin("prune", "--in", backups, "--keep=2").assertSuccess())
        .contains("kept 2 backups, and deleted 2");
    assertThat(
            dunlin("backups", "--in", backups).assertSuccess().lines().map(line -> line.charAt(0)))
        .containsExactly('3', '4');
    LocalCluster restored = start("restored", 4);
    String connect = "--connect=" + contact(restored).getFirst();
    dunlin("restore", connect, "--from", backups, "--backup=2")
        .assertFailure("no finished backup '2'");
    dunlin("restore", connect, "--from", backups, "--backup=3", "--by-nodes").assertSuccess();
    assertThat(sql(restored, SUMS)).isEqualTo(third).isNotEqualTo(second);
  }

  @Test
  void theNodesRideOutAFailingStoreAndADeathInTheMiddleOfTheirFiles() throws Exception {
    LocalCluster original = startFilled(4);
    try (S3Server server = new S3Server(folder.resolve("s3"));
        FlakyRelay relay = new FlakyRelay(server.port);
        Place place =
            Place.of(
                "s3://" + S3Server.BUCKET + "/hourly", S3Server.environmentOf(relay.endpoint()))) {
      backUp(original, place, _ -> {});
      put(original, ROWS / 2, 2 * ROWS);
      List<String> sums = sql(original, SUMS);
      NodeProcess victim = original.nodes().getLast();
      relay.after(200_000, victim::kill);
      backUp(original, place, _ -> {});
      assertThat(victim.process()).isEmpty();
      kill(original);
      assertThat(Pruning.run(place, 1, _ -> {}).deleted()).isOne();
      new Repository(place).check(Optional.empty(), _ -> {});

      LocalCluster restored = start("restored", 5);
      NodeProcess loader = restored.nodes().getLast();
      int cutsBefore = relay.cuts.get();
      Restore.Outcome outcome =
          Restore.run(
              contact(restored),
              Optional.empty(),
              place,
              new Restore.Options(Optional.empty(), false, Mover.NODES),
              line -> {
                if (line.contains("Loading")) {
                  relay.after(200_000, loader::kill);
                }
              });
      assertThat(loader.process()).isEmpty();
      assertThat(relay.cuts.get()).isGreaterThan(cutsBefore);
      assertThat(cutsBefore).isPositive();
      assertThat(outcome.rows()).isEqualTo(2 * ROWS);
      assertThat(sql(restored, SUMS)).isEqualTo(sums);
      assertThat(sql(restored, "TABLE total")).containsExactly("" + 2 * ROWS);
    }
  }

  @Test
  void nodesThatSeeAnotherFolderUnderThePlacesNameWriteNothing() throws Exception {
    LocalCluster original = start("original", 3);
    sql(original, "CREATE TABLE t AS SELECT 1 AS id");
    Path backups = folder.resolve("backups");
    Path claim = backups.resolve("started-000001");
    try (Place place = Place.of(backups.toString(), Map.of())) {
      assertThatThrownBy(() -> backUp(original, place, _ -> overwrite(claim)))
          .hasMessageContaining("does not see this backup");
      assertThat(place.list("data-")).as("only the catalog").hasSize(1);
    }
  }

  private static void overwrite(Path claim) {
    try {
      Files.writeString(claim, "dunlin backup 0123456789abcdef after 0\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Backup.Outcome backUp(LocalCluster cluster, Place place, Consumer<String> report)
      throws InterruptedException {
    return Backup.run(contact(cluster), Optional.empty(), place, Mover.NODES, report);
  }

  private LocalCluster startFilled(int nodes) throws Exception {
    LocalCluster cluster = start("original", nodes);
    sql(cluster, "CREATE TABLE t (id BIGINT PRIMARY KEY, amount BIGINT)");
    sql(cluster, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
    put(cluster, 0, ROWS);
    return cluster;
  }

  /** Checkpoints are rare, so there are too few segments for a merge. */
  private LocalCluster start(String name, int nodes) throws IOException {
    Path directory = folder.resolve(name);
    Run.start(
            directory,
            "--nodes=" + nodes,
            "--port=0",
            "--cores-per-node=1",
            "--memory-per-node=512m",
            "--shards-per-node=2",
            "--checkpoint-millis=10000")
        .assertSuccess();
    started.add(LocalCluster.open(directory));
    return started.getLast();
  }

  private void put(LocalCluster cluster, long firstId, long endId) {
    try (DunlinClient client = DunlinClient.connect(contact(cluster))) {
      RelationInfo table = client.describe("t");
      for (long id = firstId; id < endId; id += ROWS_PER_WRITE) {
        LongColumn ids = new LongColumn(LongStream.range(id, id + ROWS_PER_WRITE).toArray());
        LongColumn amounts = new LongColumn(random.longs(ROWS_PER_WRITE, 0, 1L << 40).toArray());
        var _ = client.write(table, Batch.inserts(List.of(ids, amounts), ROWS_PER_WRITE)).join();
      }
    }
  }

  private static List<String> contact(LocalCluster cluster) {
    return List.of(cluster.addresses().getFirst());
  }

  private static void kill(LocalCluster cluster) {
    cluster.nodes().forEach(NodeProcess::kill);
  }
}
