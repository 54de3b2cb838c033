package dev.dunlin.cli;

import static dev.dunlin.cli.EveryKind.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Restore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backs up a cluster that is being written to, and restores it, while the contacted nodes die. */
@Timeout(400)
class BackupUnderFaultsTest {
  /** An update of all is staged on these heaps, and shows over several versions. */
  private static final int SALARIES = 40_000;

  /** Its encoded row is longer than a request may be. */
  private static final int WIDE_CHARACTERS = 6_000_000;

  @TempDir private Path folder;
  private final List<LocalCluster> started = new ArrayList<>();
  private final AtomicBoolean isWriting = new AtomicBoolean(true);

  @AfterEach
  void stop() {
    isWriting.set(false);
    started.forEach(cluster -> cluster.nodes().forEach(NodeProcess::kill));
  }

  @Test
  void theBackupIsOneVersionWithEachWriteWholeOrAbsent() throws Exception {
    LocalCluster original = start("original", "--shards-per-node=2");
    sql(original, "CREATE TABLE debits (transfer INT, amount BIGINT)");
    sql(original, "CREATE TABLE credits (transfer INT PRIMARY KEY, amount BIGINT)");
    sql(original, "CREATE TABLE salaries (id INT PRIMARY KEY, raises INT)");
    sql(
        original,
        "INSERT INTO salaries SELECT g, 0 FROM generate_series(1, %d) g".formatted(SALARIES));
    sql(original, "CREATE TABLE wide (id INT PRIMARY KEY, t TEXT)");
    sql(original, "INSERT INTO wide VALUES (1, '%s')".formatted("€".repeat(WIDE_CHARACTERS)));
    Place place = Place.of(folder.resolve("backup").toString(), Map.of());

    AtomicInteger transfers = new AtomicInteger();
    AtomicInteger raises = new AtomicInteger();
    int transfersBefore;
    int raisesBefore;
    try (ExecutorService clients = Executors.newFixedThreadPool(2)) {
      List<Future<?>> writers =
          List.of(
              clients.submit(writer(original, transfers, BackupUnderFaultsTest::transfer)),
              clients.submit(writer(original, raises, BackupUnderFaultsTest::raise)));
      try {
        while (raises.get() == 0 && writers.stream().noneMatch(Future::isDone)) {
          Thread.sleep(10);
        }
        transfersBefore = transfers.get();
        raisesBefore = raises.get();
        Runnable fault =
            () -> {
              isWriting.set(false);
              writers.forEach(BackupUnderFaultsTest::join);
              // The held files must outlast their table, and the merges that follow.
              join(clients.submit(() -> sql(original, "DROP TABLE salaries, wide")));
              original.nodes().getLast().kill();
            };
        Backup.run(contact(original), Optional.empty(), place, at("saving version", fault));
      } finally {
        isWriting.set(false);
      }
    }
    original.nodes().forEach(NodeProcess::kill);

    LocalCluster restored = start("restored", "--shards-per-node=3");
    Restore.run(
        contact(restored),
        Optional.empty(),
        place,
        at("Loading", restored.nodes().getLast()::kill));

    assertThat(sql(restored, "SELECT length(t) FROM wide")).containsExactly("" + WIDE_CHARACTERS);
    assertThat(sql(restored, "TABLE debits")).isEqualTo(sql(restored, "TABLE credits"));
    assertThat(number(restored, "SELECT count(*) FROM credits"))
        .isEqualTo(number(restored, "SELECT max(transfer) FROM credits"))
        .isBetween(transfersBefore, transfers.get());
    int raised = number(restored, "SELECT max(raises) FROM salaries");
    assertThat(raised).isBetween(raisesBefore, raises.get());
    assertThat(sql(restored, "SELECT raises, count(*) FROM salaries GROUP BY 1"))
        .containsExactly(raised + "|" + SALARIES);

    // Clients send their last writes again, since they cannot know which of them the backup has.
    int saved = number(restored, "SELECT count(*) FROM credits");
    for (int number = Math.max(1, saved - 5); number <= saved + 5; number++) {
      sql(restored, transfer(number));
    }
    assertThat(sql(restored, raise(raised))).containsExactly("0", "" + SALARIES);
    sql(restored, raise(raised + 1));
    assertThat(number(restored, "SELECT count(*) FROM debits")).isEqualTo(saved + 5);
    assertThat(sql(restored, "SELECT raises, count(*) FROM salaries GROUP BY 1"))
        .containsExactly((raised + 1) + "|" + SALARIES);
  }

  private static String transfer(int number) {
    return ("SET write_id = 'teller:%1$d'; INSERT INTO debits VALUES (%1$d, 7 * %1$d);"
            + " INSERT INTO credits VALUES (%1$d, 7 * %1$d)")
        .formatted(number);
  }

  private static String raise(int number) {
    return "SET write_id = 'payroll:%d'; UPDATE salaries SET raises = raises + 1".formatted(number);
  }

  private Callable<Boolean> writer(
      LocalCluster cluster, AtomicInteger saved, IntFunction<String> statement) {
    return () -> {
      try (Connection connection = EveryKind.connect(cluster, "admin")) {
        while (isWriting.get()) {
          try {
            EveryKind.run(connection, statement.apply(saved.get() + 1));
            saved.incrementAndGet();
          } catch (SQLException error) {
            if (!error.getSQLState().startsWith("53")) {
              throw error;
            }
          }
        }
      }
      return true;
    };
  }

  private LocalCluster start(String name, String option) throws Exception {
    Path directory = folder.resolve(name);
    Run.start(
            directory,
            "--nodes=4",
            "--port=0",
            "--cores-per-node=1",
            "--memory-per-node=512m",
            "--checkpoint-millis=300",
            option)
        .assertSuccess();
    started.add(LocalCluster.open(directory));
    return started.getLast();
  }

  private static List<String> contact(LocalCluster cluster) {
    return List.of(cluster.addresses().getLast());
  }

  private static Consumer<String> at(String progress, Runnable fault) {
    return line -> {
      if (line.contains(progress)) {
        fault.run();
      }
    };
  }

  private static int number(LocalCluster cluster, String query) throws SQLException {
    return Integer.parseInt(sql(cluster, query).getFirst());
  }

  private static void join(Future<?> work) {
    try {
      work.get();
    } catch (Exception failure) {
      throw new AssertionError(failure);
    }
  }
}
