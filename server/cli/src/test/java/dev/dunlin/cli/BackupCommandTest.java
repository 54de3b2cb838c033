package dev.dunlin.cli;

import static dev.dunlin.cli.EveryKind.assertFails;
import static dev.dunlin.cli.EveryKind.sql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.backup.Backup;
import dev.dunlin.backup.BackupManifest;
import dev.dunlin.backup.Place;
import dev.dunlin.backup.Repository;
import dev.dunlin.backup.Restore;
import dev.dunlin.client.Login;
import dev.dunlin.client.NodeChannel;
import dev.dunlin.core.WireWriter;
import dev.dunlin.serve.direct.BackupCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of one quiet cluster, which has {@link EveryKind} of thing, and their restores. */
@Timeout(300)
class BackupCommandTest {
  /** Later releases must restore this. Never make it again: give a new format its own. */
  private static final Path FORMAT_1 = Path.of("src/test/resources/dev/dunlin/cli/backup-format-1");

  private static final String MANIFEST = "manifest-000001";

  @TempDir private static Path shared;
  private static LocalCluster original;
  private static Path saved;
  private static long savedVersion;

  @TempDir private Path folder;
  private final List<LocalCluster> started = new ArrayList<>();

  @BeforeAll
  static void backUp() throws Exception {
    original = Run.cluster(shared.resolve("original"), 3, "--shards-per-node=3");
    EveryKind.create(original);
    saved = shared.resolve("new/backup");
    assertThat(backUp(original, saved).assertSuccess()).contains("is saved", "number 1");
    savedVersion = versionOf(saved);
    sql(original, "UPDATE accounts SET balance = 0 WHERE id > 100");
  }

  @AfterAll
  static void stopOriginal() {
    original.nodes().forEach(NodeProcess::kill);
  }

  @AfterEach
  void stop() {
    started.forEach(cluster -> cluster.nodes().forEach(NodeProcess::kill));
  }

  @Test
  void aRestoreThatIsCutOffAfterItsLoadEndsOnceAndLoadsNothingAgain() throws Exception {
    LocalCluster cluster = start("new", 3);
    Consumer<String> cutting =
        line -> {
          if (line.contains("all tables are restored")) {
            throw new IllegalStateException("cut off");
          }
        };
    assertThatThrownBy(() -> restoreFrom(cluster, saved.toString(), Map.of(), cutting))
        .hasMessage("cut off");
    sql(cluster, "DELETE FROM accounts");
    Path other = folder.resolve("other");
    backUp(original, other).assertSuccess();
    restore(cluster, other).assertFailure("a restore needs a new cluster");

    assertThat(restore(cluster, saved).assertSuccess()).contains("nothing is loaded");
    assertThat(sql(cluster, "TABLE accounts")).isEmpty();
    restore(cluster, saved).assertFailure("a restore needs a new cluster");
  }

  @Test
  void aRestoredClusterOfAnotherSizeHasEverythingAndCanBeBackedUpAgain() throws Exception {
    LocalCluster larger = start("larger", 4, "--shards-per-node=4");
    assertThat(restore(larger, saved).assertSuccess()).contains("is restored", "268 rows");
    Path again = folder.resolve("again");
    backUp(larger, again).assertSuccess();
    restore(larger, saved).assertFailure("a restore needs a new cluster");
    backUp(larger, saved).assertFailure("holds the backups of another cluster");
    larger.nodes().forEach(NodeProcess::kill);
    larger.restart();
    EveryKind.check(larger, savedVersion);
    larger.nodes().forEach(NodeProcess::kill);

    LocalCluster smaller = start("smaller", 3, "--shards-per-node=1");
    restore(smaller, again).assertSuccess();
    EveryKind.check(smaller, versionOf(again));
  }

  @Test
  void aViewThatReadsTheTimeGoesOnAtTheTimeOfItsNewCluster() throws Exception {
    LocalCluster first = start("first", 3);
    sql(first, "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ)");
    sql(first, "INSERT INTO t VALUES (1, '2001-01-01'), (2, '2201-01-01')");
    sql(first, "CREATE MATERIALIZED VIEW past AS SELECT k FROM t WHERE at < now()");
    backUp(first, folder.resolve("timed")).assertSuccess();
    first.nodes().forEach(NodeProcess::kill);

    LocalCluster second = start("second", 3);
    restore(second, folder.resolve("timed")).assertSuccess();

    assertThat(sql(second, "SELECT k FROM past")).containsExactly("1");
    sql(second, "INSERT INTO t VALUES (3, now() + INTERVAL '1 second')");
    while (sql(second, "SELECT k FROM past WHERE k = 3").isEmpty()) {
      Thread.sleep(100);
    }
  }

  @Test
  void aBackupThatIsOlderThanItsRetentionKeepsItsRowsUntilTheyAreLetGo() throws Exception {
    LocalCluster first = start("first", 3);
    sql(first, "CREATE SCHEMA \"Risk\"");
    String pay = "\"Risk\".pay";
    sql(
        first,
        "CREATE TABLE "
            + pay
            + " (id INT PRIMARY KEY, rev INT, at TIMESTAMPTZ) WITH (revision = 'rev', event_time = 'at', retention = '1 hour')");
    sql(first, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM " + pay);
    sql(
        first,
        "INSERT INTO "
            + pay
            + " SELECT i, 1, now() - INTERVAL '30 minutes' FROM generate_series(1, 100) i");
    // This makes the rows overdue with no race. The other table shows that a restore pauses too.
    sql(first, "ALTER TABLE " + pay + " SET (retention = '1 minute', expiry_paused = 'true')");
    sql(first, "CREATE TABLE other (at TIMESTAMPTZ) WITH (event_time = 'at', retention = '1 day')");
    Path overdue = folder.resolve("overdue");
    backUp(first, overdue).assertSuccess();
    first.nodes().forEach(NodeProcess::kill);

    LocalCluster second = start("second", 3);
    String said = restore(second, overdue).assertSuccess();
    assertThat(said).contains(" 100 rows");
    assertThat(
            sql(
                second,
                "SELECT relname FROM pg_class WHERE 'expiry_paused=true' = ANY (reloptions)"))
        .containsExactlyInAnyOrder("pay", "other");
    // Another table's row expires meanwhile, so the paused table has had its chances.
    sql(
        second,
        "CREATE TABLE clock (at TIMESTAMPTZ) WITH (event_time = 'at', retention = '3 seconds')");
    sql(second, "INSERT INTO clock VALUES (now())");
    awaitNone(second, "SELECT count(*) FROM clock");
    assertThat(sql(second, "SELECT count(*) FROM " + pay)).containsExactly("100");
    assertThat(sql(second, "TABLE total")).containsExactly("100");
    sql(second, said.substring(said.indexOf("ALTER TABLE")).lines().findFirst().orElseThrow());
    awaitNone(second, "TABLE total");
    second.nodes().forEach(NodeProcess::kill);

    LocalCluster third = start("third", 3);
    Run expiring =
        Run.dunlin(
            "restore", "--connect=" + third.addresses().getLast(), "--from=" + overdue, "--expire");
    assertThat(expiring.assertSuccess()).doesNotContain("paused");
    awaitNone(third, "TABLE total");
  }

  private static void awaitNone(LocalCluster cluster, String count) throws Exception {
    while (!sql(cluster, count).equals(List.of("0"))) {
      Thread.sleep(100);
    }
  }

  /** The files' lengths tell little of the memory that either kind takes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyColumnsAndLongAnswersAreReadInBoundedParts(boolean isOfAnswers) throws Exception {
    LocalCluster first = start("first", 3, "--shards-per-node=1");
    String columns =
        IntStream.range(0, 500).mapToObj(", f%d INT DEFAULT 0"::formatted).collect(joining());
    sql(first, "CREATE TABLE t (k INT PRIMARY KEY, file TEXT%s)".formatted(columns));
    sql(first, "INSERT INTO t (k, file) VALUES (0, repeat('x', 1000000))");
    String write =
        isOfAnswers
            ? "SET write_id = 'desk:%d'; UPDATE t SET f0 = f0 + 750 WHERE k = 0 RETURNING file"
            : "INSERT INTO t (k, f0) SELECT %d * 3000 + i, 1 FROM generate_series(1, 3000) i";
    for (int number = 1; number <= (isOfAnswers ? 120 : 30); number++) {
      sql(first, write.formatted(number));
    }
    backUp(first, folder.resolve("large")).assertSuccess();
    assertThat(first.nodes()).allMatch(node -> node.process().isPresent());
    first.nodes().forEach(NodeProcess::kill);

    LocalCluster second = start("second", 3, "--shards-per-node=1");
    restore(second, folder.resolve("large")).assertSuccess();
    if (isOfAnswers) {
      sql(second, write.formatted(17));
    }
    assertThat(sql(second, "SELECT sum(f0) FROM t")).containsExactly("90000");
  }

  @Test
  void indexesAndFunctionsAreRestored() throws Exception {
    LocalCluster first = start("first", 3);
    sql(first, "CREATE TABLE t (k INT PRIMARY KEY, n INT)");
    sql(first, "INSERT INTO t VALUES (1, 10), (2, 20)");
    sql(
        first,
        "CREATE FUNCTION below(x INT) RETURNS INT RETURN (SELECT max(n) FROM t WHERE n < x)");
    sql(first, "CREATE MATERIALIZED VIEW v AS SELECT k, below(n) AS before FROM t");
    sql(first, "CREATE INDEX i ON v (before)");
    backUp(first, folder.resolve("indexed")).assertSuccess();
    first.nodes().forEach(NodeProcess::kill);

    LocalCluster second = start("second", 3);
    restore(second, folder.resolve("indexed")).assertSuccess();

    sql(second, "INSERT INTO t VALUES (3, 20)");
    String query = "SELECT k FROM v WHERE before = 10";
    while (!sql(second, "EXPLAIN " + query).toString().contains("Index lookup v using i")) {
      Thread.sleep(100);
    }
    assertThat(sql(second, query)).containsExactly("2", "3");
    assertThat(sql(second, "SELECT below(99)")).containsExactly("20");
  }

  @Test
  void aSerialColumnGoesOnAfterItsLastNumber() throws Exception {
    LocalCluster first = start("first", 3);
    sql(first, "CREATE TABLE t (id SERIAL PRIMARY KEY)");
    sql(first, "INSERT INTO t VALUES (DEFAULT), (DEFAULT)");
    first.nodes().forEach(NodeProcess::kill);
    first.restart();
    backUp(first, folder.resolve("serial")).assertSuccess();
    first.nodes().forEach(NodeProcess::kill);

    LocalCluster second = start("second", 3);
    restore(second, folder.resolve("serial")).assertSuccess();
    assertThat(sql(second, "INSERT INTO t DEFAULT VALUES RETURNING id")).containsExactly("3");
  }

  @Test
  void aBadBackupIsRefusedByNameAndLeavesTheClusterFitForOneOfFormat1() throws Exception {
    LocalCluster cluster = start("new", 3);
    restore(cluster, folder.resolve("nothing")).assertFailure("there is no backup at");

    Path unfinished = copy("unfinished");
    Files.delete(unfinished.resolve(MANIFEST));
    restore(cluster, unfinished).assertFailure(unfinished + " is unfinished");

    BackupManifest manifest = manifestOf(saved);
    String data = manifest.files().getLast().name();
    for (String name : List.of(MANIFEST, manifest.catalog().name(), data)) {
      Path flipped = copy("flipped-" + name);
      byte[] bytes = Files.readAllBytes(flipped.resolve(name));
      bytes[bytes.length / 2] ^= 1;
      Files.write(flipped.resolve(name), bytes);
      restore(cluster, flipped)
          .assertFailure("%s is damaged: its file %s does not match".formatted(flipped, name));
    }

    Path cut = copy("cut");
    Files.write(cut.resolve(data), new byte[1]);
    restore(cluster, cut).assertFailure("its file " + data + " has 1 bytes in place of");
    Files.delete(cut.resolve(data));
    restore(cluster, cut).assertFailure("its file " + data + " is missing");

    Path later = copy("later");
    byte[] digest = MessageDigest.getInstance("SHA-256").digest("3\n{}".getBytes(UTF_8));
    Files.writeString(
        later.resolve(MANIFEST), "dunlin backup 3 " + HexFormat.of().formatHex(digest) + "\n{}");
    restore(cluster, later).assertFailure("needs a later release of Dunlin: it has format 3");

    restore(cluster, FORMAT_1).assertSuccess();
    EveryKind.check(cluster, versionOf(FORMAT_1), true);
  }

  @Test
  void aRestoreThatIsCutOffShowsNothingAndCanBeRunAgain() throws Exception {
    LocalCluster cluster = start("new", 3);
    Path vanishing = copy("vanishing");
    Path last = vanishing.resolve(manifestOf(vanishing).files().getLast().name());
    Consumer<String> loseLastFile =
        line -> assertThat(!line.contains("Loading") || last.toFile().delete()).isTrue();
    assertThatThrownBy(() -> restoreFrom(cluster, vanishing.toString(), Map.of(), loseLastFile))
        .hasMessageContaining("is missing");

    cluster.nodes().forEach(NodeProcess::kill);
    cluster.restart();
    assertFails(cluster, "admin", "SELECT * FROM accounts", "42P01");
    assertThat(sql(cluster, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
        .isEmpty();
    assertFails(cluster, "admin", "CREATE TABLE IF NOT EXISTS accounts (id INT)", "55006");
    backUp(cluster, folder.resolve("of-part")).assertFailure("holds an unfinished restore");
    restore(cluster, FORMAT_1).assertFailure("holds an unfinished restore");

    restore(cluster, saved).assertSuccess();
    EveryKind.check(cluster, savedVersion);
  }

  @Test
  void aBackupTakesNoPlaceWithOtherFilesAndKeepsItsFilesPrivate() throws Exception {
    backUp(original, FORMAT_1).assertFailure("holds a backup of an earlier release");
    backUp(original, shared).assertFailure("is not empty");
    backUp(original, "gs://bucket/x").assertFailure("neither a folder nor s3://");
    for (Path file : files(saved)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }

    Path stopped = folder.resolve("stopped");
    Consumer<String> stop =
        _ -> {
          throw new CancellationException();
        };
    assertThatThrownBy(() -> backUpTo(stopped.toString(), Map.of(), stop))
        .isInstanceOf(CancellationException.class);
    restore(original, stopped).assertFailure("is unfinished");
  }

  @Test
  void onlyAnAdministratorMayDoEither() throws Exception {
    Path credentials = folder.resolve("credentials");
    Run.dunlin("init", "--credentials=" + credentials).assertSuccess();
    LocalCluster cluster = start("secured", 3, "--credentials=" + credentials);
    Optional<Login> admin = Optional.of(Login.admin(credentials));
    try (Place place = Place.of(saved.toString(), Map.of());
        Place other = Place.of(folder.resolve("other").toString(), Map.of())) {
      assertThat(Restore.run(cluster.addresses(), admin, place, _ -> {}).rows()).isEqualTo(268);

      // Her password has come with the backup.
      Login ann = new Login("ann", "long and random", credentials.resolve(Login.ROOT_FILE));
      assertThatThrownBy(() -> Backup.run(cluster.addresses(), Optional.of(ann), other, _ -> {}))
          .hasMessageContaining("permission denied");
      assertThatThrownBy(() -> Restore.run(cluster.addresses(), Optional.of(ann), place, _ -> {}))
          .hasMessageContaining("permission denied");
      try (NodeChannel channel =
          new NodeChannel(
              cluster.addresses().getFirst(),
              Optional.of(ann),
              Duration.ofSeconds(30),
              new AtomicLong())) {
        assertThatThrownBy(
                () -> channel.call(WireWriter.encode(BackupCall.checkpoint().request())).join())
            .hasMessageContaining("permission denied to back up or restore");
      }
      assertThat(Backup.run(cluster.addresses(), admin, other, _ -> {}).sentBytes()).isPositive();
    }
  }

  @Test
  void aBackupGoesToS3AndBack() throws Exception {
    try (S3Server server = new S3Server(folder.resolve("s3"))) {
      Map<String, String> settings = server.environment();
      String place = "s3://" + S3Server.BUCKET + "/nightly/1";
      server.put("nightly/10/other", new byte[1]);
      BackupManifest manifest = backUpTo(place, settings, _ -> {});
      assertThatThrownBy(
              () -> backUpTo("s3://" + S3Server.BUCKET + "/nightly/10", settings, _ -> {}))
          .hasMessageContaining("is not empty");
      try (Place taken = Place.of(place, settings)) {
        assertThatThrownBy(() -> taken.create("started-000001", new byte[1]))
            .hasMessageContaining("could not write " + place + "/started");
      }

      Map<String, String> wrong = new HashMap<>(settings);
      wrong.put("AWS_SECRET_ACCESS_KEY", "wrong");
      assertThatThrownBy(() -> backUpTo(place, wrong, _ -> {})).hasMessageContaining("403");
      for (String needed : List.of("AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")) {
        Map<String, String> lacking = new HashMap<>(settings);
        lacking.remove(needed);
        assertThatThrownBy(() -> Place.of(place, lacking)).hasMessageContaining(needed);
      }

      LocalCluster cluster = start("new", 3);
      String name = manifest.files().getLast().name();
      String key = "nightly/1/" + name;
      byte[] intact =
          server.client.getObjectAsBytes(get -> get.bucket(S3Server.BUCKET).key(key)).asByteArray();
      server.put(key, new byte[intact.length]);
      assertThatThrownBy(() -> restoreFrom(cluster, place, settings, _ -> {}))
          .hasMessageContaining(place + "/ is damaged: its file " + name);
      server.put(key, intact);
      restoreFrom(cluster, place, settings, _ -> {});
      for (String relation : List.of("accounts", "clicks", "typed", "by_tier")) {
        assertThat(sql(cluster, "TABLE " + relation)).isEqualTo(sql(original, "TABLE " + relation));
      }
    }
  }

  private LocalCluster start(String name, int nodes, String... options) throws IOException {
    started.add(Run.cluster(folder.resolve(name), nodes, options));
    return started.getLast();
  }

  private static Run backUp(LocalCluster cluster, Object place) {
    return Run.dunlin("backup", "--connect=" + cluster.addresses().getLast(), "--to=" + place);
  }

  private static Run restore(LocalCluster cluster, Path place) {
    return Run.dunlin("restore", "--connect=" + cluster.addresses().getLast(), "--from=" + place);
  }

  private static BackupManifest backUpTo(
      String name, Map<String, String> settings, Consumer<String> report)
      throws InterruptedException {
    try (Place place = Place.of(name, settings)) {
      return Backup.run(original.addresses(), Optional.empty(), place, report).manifest();
    }
  }

  private static void restoreFrom(
      LocalCluster cluster, String name, Map<String, String> settings, Consumer<String> report)
      throws InterruptedException {
    try (Place place = Place.of(name, settings)) {
      Restore.run(cluster.addresses(), Optional.empty(), place, report);
    }
  }

  static long versionOf(Path backup) {
    return manifestOf(backup).version();
  }

  private static BackupManifest manifestOf(Path backup) {
    try (Place place = Place.of(backup.toString(), Map.of())) {
      return new Repository(place).finished().toList().getLast().manifest();
    }
  }

  private Path copy(String name) throws IOException {
    Path copy = Files.createDirectory(folder.resolve(name));
    for (Path file : files(saved)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    return copy;
  }

  private static List<Path> files(Path backup) throws IOException {
    try (Stream<Path> files = Files.list(backup)) {
      return files.toList();
    }
  }
}
