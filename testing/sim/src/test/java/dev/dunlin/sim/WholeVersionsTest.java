package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What clients are shown while the rows of a large write move to their table. Times are virtual.
 */
class WholeVersionsTest {
  private static final long SECOND = 1_000_000;
  private static final int ROWS = 20_000;

  /** A version's rows, each as its op and its cells. */
  private record Version(long number, List<String> rows, List<ChangeCause> causes) {}

  private record Staged(Database database, Database.Staging staging) {
    CompletableFuture<Database.Saved> commit() {
      return commit(database.caller());
    }

    CompletableFuture<Database.Saved> commit(Caller caller) {
      return database.commit(
          Database.Commit.of(staging, Optional.empty(), Optional.empty()), caller);
    }
  }

  /** Keeps each version that has rows. */
  private final class Follower {
    final List<Version> versions = new ArrayList<>();
    private final Subscription subscription;
    private List<String> rows = new ArrayList<>();
    private List<ChangeCause> causes = new ArrayList<>();
    long reached;

    Follower(int node, String name, OptionalLong after, boolean snapshot) {
      subscription =
          node(node).subscribe(node(node).catalog().find(name).orElseThrow(), after, snapshot, 0);
      follow();
    }

    List<List<String>> rowsThrough(long version) {
      console.awaitUntil(() -> reached >= version);
      return versions.stream().map(Version::rows).toList();
    }

    private void follow() {
      var _ = subscription.next().thenAccept(this::take);
    }

    private void take(Changes changes) {
      for (int row = 0; row < changes.rows().size(); row++) {
        rows.add(changes.ops().get(row) + " " + changes.rows().row(row));
      }
      causes.addAll(changes.causes());
      if (changes.complete()) {
        reached = changes.version();
        if (!rows.isEmpty()) {
          versions.add(new Version(reached, rows, causes.stream().distinct().toList()));
        }
        rows = new ArrayList<>();
        causes = new ArrayList<>();
      }
      follow();
    }
  }

  private final Console console = Console.quick(4, Settings.DEFAULT, 256L << 20);
  private long sequence;

  @BeforeEach
  void define() {
    console.define(node(0), "CREATE TABLE t (k INT PRIMARY KEY, amount BIGINT)");
    console.define(
        node(0),
        "CREATE MATERIALIZED VIEW books AS SELECT count(*), coalesce(sum(amount), 0) FROM t");
  }

  @Test
  void subscribersGetItInOneVersionAndNoTotalThatCameAndWent() {
    Follower table = following("t");
    Follower books = following("books");
    long filled = console.await(stage(fill(0)).commit()).version();
    long swapped = console.await(stage("UPDATE t SET amount = -amount").commit()).version();

    assertThat(books.rowsThrough(swapped))
        .containsExactly(List.of("INSERT [0, 0]"), List.of("REPLACE [20000, 0]"));
    assertThat(table.rowsThrough(swapped)).extracting(List::size).containsExactly(ROWS, ROWS);
    assertThat(table.versions.getLast().rows())
        .allMatch(row -> row.startsWith("REPLACE"))
        .contains("REPLACE [1, 100]");
    assertThat(table.versions.getFirst().number())
        .isEqualTo(books.versions.getLast().number())
        .isLessThanOrEqualTo(filled);
  }

  @Test
  void readsAndNewSubscribersWaitAndOtherTablesGoOn() {
    console.define(node(0), "CREATE TABLE other (k INT PRIMARY KEY)");
    console.define(node(0), "CREATE MATERIALIZED VIEW others AS SELECT count(*) FROM other");
    Follower others = following("others");
    CompletableFuture<Database.Saved> commit = beginMove(stage(fill(0)));
    List<CompletableFuture<Database.Answer>> reads =
        List.of(read("SELECT count(*) FROM t", false), read("TABLE books", true));
    Follower fromSnapshot = new Follower(2, "books", OptionalLong.empty(), true);
    Follower fromNow = new Follower(2, "books", OptionalLong.empty(), false);

    long small = write("INSERT INTO other VALUES (1)");
    assertThat(others.rowsThrough(small)).hasSize(2);
    assertThat(console.countRows(node(2), "TABLE other")).isOne();
    assertThat(isMoving()).isTrue();

    reads.forEach(read -> assertThat(console.await(read).rows().row(0)).startsWith((long) ROWS));
    long version = console.await(commit).version();
    assertThat(fromSnapshot.rowsThrough(version)).containsExactly(List.of("INSERT [20000, 0]"));
    assertThat(fromSnapshot.versions.getFirst().causes()).containsExactly(ChangeCause.SNAPSHOT);
    assertThat(fromNow.rowsThrough(version)).isEmpty();
  }

  /** A small write's position is a version that a client knows, and that it was never shown. */
  @Test
  void aResumeGetsItWholeFromAnyVersionAndAfterARestartOfAll() {
    Follower live = following("t");
    long before = live.reached;
    CompletableFuture<Database.Saved> commit = beginMove(stage(fill(0)));
    console.scheduler.runFor(SECOND / 20);
    long during = write("INSERT INTO t VALUES (0, 0)");
    assertThat(isMoving()).isTrue();
    long version = console.await(commit).version();
    assertThat(live.rowsThrough(version)).extracting(List::size).containsExactly(ROWS + 1);

    console.scheduler.runFor(5 * SECOND);
    console.cluster.machines().forEach(one -> console.cluster.stop(one, Cluster.Ending.KILL));
    console.cluster.machines().forEach(console.cluster::start);
    console.awaitUntil(console.cluster::isHealthy);

    for (long after : List.of(before, during)) {
      Follower resumed = new Follower(3, "t", OptionalLong.of(after), false);
      assertThat(resumed.rowsThrough(version)).extracting(List::size).containsExactly(ROWS + 1);
      assertThat(resumed.versions.getFirst().number()).isEqualTo(live.versions.getFirst().number());
    }
  }

  @Test
  void itStaysWholeIfItsNodeDiesInTheMove() {
    Follower books = following("books");
    var _ = beginMove(stage(fill(0)));
    console.scheduler.runFor(SECOND / 20);
    assertThat(isMoving()).isTrue();
    console.cluster.stop(console.cluster.machines().get(1), Cluster.Ending.KILL);

    Database.Answer answer = console.await(read("TABLE books", false));
    assertThat(answer.rows().row(0)).hasToString("[20000, 0]");
    assertThat(books.rowsThrough(answer.version()))
        .containsExactly(List.of("INSERT [0, 0]"), List.of("REPLACE [20000, 0]"));
  }

  @Test
  void aViewThatIsReplacedInTheMoveSwitchesWithAllOfIt() {
    Follower books = following("books");
    CompletableFuture<Database.Saved> commit = beginMove(stage(fill(0)));
    console.define(
        node(0),
        "CREATE OR REPLACE MATERIALIZED VIEW books AS"
            + " SELECT count(*), coalesce(sum(abs(amount)), 0) FROM t");
    assertThat(isMoving()).isTrue();

    assertThat(books.rowsThrough(console.await(commit).version()))
        .containsExactly(List.of("INSERT [0, 0]"), List.of("REPLACE [20000, 2000000]"));
    assertThat(books.versions.getLast().causes()).containsExactly(ChangeCause.QUERY);
  }

  /**
   * Each write commits while the last still moves, so by themselves they leave no whole version.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatOverlapStarveNobody(boolean subscribes) {
    List<Staged> writes = IntStream.range(0, 16).mapToObj(n -> stage(fill(n * ROWS))).toList();
    var _ = beginMove(writes.getFirst());
    CompletableFuture<?> seen =
        subscribes
            ? node(2)
                .subscribe(
                    node(2).catalog().find("books").orElseThrow(), OptionalLong.empty(), true, 0)
                .next()
            : read("TABLE books", false);
    int committed = 1;
    while (!seen.isDone() && committed < writes.size()) {
      console.scheduler.runFor(SECOND / 12);
      var _ = writes.get(committed++).commit();
    }

    assertThat(seen).isCompleted();
    writes.stream().skip(committed).forEach(write -> console.await(write.commit()));
    console.awaitUntil(() -> node(2).catalog().relations().size() == 2);
    assertThat(console.read(node(2), "TABLE books", false).rows().row(0))
        .hasToString("[320000, 0]");
  }

  /**
   * It is flooded near the end of the move, and lacks the version that would have had the write.
   */
  @Test
  void aViewThatIsFloodedInTheMoveComesBackWithAllOfIt() {
    console.define(node(0), "CREATE TABLE rates (amount BIGINT PRIMARY KEY, rate BIGINT)");
    write("INSERT INTO rates VALUES (100, 1), (-100, 1)");
    console.await(stage(fill(ROWS)).commit());
    console.define(
        node(0),
        "CREATE MATERIALIZED VIEW rated AS SELECT k, rate FROM t JOIN rates USING (amount)");
    Follower rated = following("rated");
    CompletableFuture<Database.Saved> commit = beginMove(stage(fill(0)));
    while (Moves.countRows(console, node(2), "SELECT k FROM t WHERE k <= " + ROWS) < ROWS / 10) {
      assertThat(commit).isNotDone();
    }
    console.cluster.processes().forEach(process -> process.limitViewBytes(100_000));
    write("INSERT INTO rates VALUES (100, 2) ON CONFLICT (amount) DO UPDATE SET rate = 2");
    assertThat(isMoving()).isTrue();

    long moved = console.await(commit).version();
    assertThat(rated.rowsThrough(moved))
        .extracting(List::size)
        .containsExactly(ROWS, ROWS + ROWS / 2);
    assertThat(rated.versions.getLast().causes()).containsExactly(ChangeCause.QUERY);
  }

  /** The later writes' changes take more than a subscriber may fall behind. */
  @Test
  void aSubscriberThatIsStillReadingOneIsNotCutOffByTheNext() {
    console.define(node(0), "CREATE TABLE wide (k INT PRIMARY KEY, body TEXT)");
    Subscription slow =
        node(2)
            .subscribe(node(2).catalog().find("wide").orElseThrow(), OptionalLong.empty(), true, 0);
    console.await(slow.next());
    String load =
        "INSERT INTO wide SELECT i, repeat('x', 2000) || i FROM generate_series(%d, %d) i";
    console.await(stage(load.formatted(1, 2_000)).commit());
    Changes part;
    do {
      part = console.await(slow.next());
    } while (part.rows().isEmpty());

    for (int first = 2_001; first < 26_000; first += 6_000) {
      console.await(stage(load.formatted(first, first + 5_999)).commit());
    }
    List<Integer> totals = new ArrayList<>();
    for (int count = part.rows().size(); count < 26_000 || !part.complete(); ) {
      part = console.await(slow.next());
      count += part.rows().size();
      if (part.complete() && !totals.contains(count)) {
        totals.add(count);
      }
    }
    assertThat(totals).containsExactly(2_000, 8_000, 14_000, 20_000, 26_000);
  }

  @Test
  void aLoadThatShowsInPartsHoldsNothingUp() {
    Follower books = following("books");
    Staged load = stage(fill(0));
    CompletableFuture<Database.Saved> commit =
        load.commit(load.database().caller().showingInParts());
    console.awaitUntil(() -> books.versions.size() > 1);

    assertThat((Long) console.read(node(2), "TABLE books", false).rows().row(0).getFirst())
        .isBetween(1L, ROWS - 1L);
    assertThat(books.rowsThrough(console.await(commit).version()).getLast())
        .containsExactly("REPLACE [20000, 0]");
  }

  @Test
  void aRowThatFallsDueWhileItsUpdateIsStagedExpiresOnceAndStaysGone() {
    Follower events = followingEvents();
    Staged update = stage("UPDATE events SET amount = 1");
    console.scheduler.runFor(40 * SECOND);
    console.await(update.commit());
    console.scheduler.runFor(40 * SECOND);

    assertThat(events.versions.stream().flatMap(version -> version.rows().stream()))
        .filteredOn(row -> row.contains("[7, "))
        .extracting(row -> ChangeOp.valueOf(row.split(" ", 2)[0]))
        .containsExactly(ChangeOp.INSERT, ChangeOp.REPLACE, ChangeOp.EXPIRE);
    assertThat(console.countRows(node(2), "TABLE events")).isZero();
  }

  /** Each is committed only once the next has begun, or has had to wait for some seconds. */
  @Test
  void largeWritesThatAlwaysOverlapLetRowsExpire() {
    var _ = followingEvents();
    Database author = node(1);
    List<Relation.Table> events =
        List.of((Relation.Table) author.catalog().find("events").orElseThrow());
    Database.Staging open = console.await(author.stage(events, Optional.empty(), author.caller()));
    for (int round = 0; round < 20; round++) {
      var next = author.stage(events, Optional.empty(), author.caller());
      console.scheduler.runFor(4 * SECOND);
      console.await(new Staged(author, open).commit());
      open = console.await(next);
    }

    assertThat(console.countRows(node(2), "TABLE events")).isZero();
  }

  @Test
  void expiryIsNotNettedWithTheWrite() {
    Follower events = followingEvents();
    Staged load =
        stage(
            "INSERT INTO events SELECT -i, 0, NULL FROM generate_series(1, %d) i".formatted(ROWS));
    console.awaitUntil(() -> events.versions.size() > 1);
    console.await(load.commit());
    console.scheduler.runFor(40 * SECOND);

    assertThat(events.versions.subList(1, events.versions.size()))
        .allSatisfy(version ->
            assertThat(version.rows())
                .allMatch(
                    row -> row.startsWith(version.rows().size() == ROWS ? "INSERT" : "EXPIRE")));
    assertThat(console.countRows(node(2), "TABLE events")).isEqualTo(ROWS);
  }

  /** Its rows fall due in 20 s, and take some versions to expire. */
  private Follower followingEvents() {
    console.define(
        node(0),
        "CREATE TABLE events (k INT PRIMARY KEY, amount INT, at TIMESTAMPTZ)"
            + " WITH (event_time = 'at', retention = '20 seconds')");
    Instant now = console.cluster.calendar();
    console.await(
        stage(
                "INSERT INTO events SELECT i, 0, '%s' FROM generate_series(1, %d) i"
                    .formatted(now, 3 * ROWS))
            .commit());
    return following("events");
  }

  private static String fill(int after) {
    return "INSERT INTO t SELECT i, 100 - 200 * (i %% 2) FROM generate_series(%d, %d) i"
        .formatted(after + 1, after + ROWS);
  }

  private Follower following(String name) {
    Follower follower = new Follower(2, name, OptionalLong.empty(), true);
    console.awaitUntil(() -> follower.reached > 0);
    return follower;
  }

  private Staged stage(String sql) {
    Database author = node(1);
    Statement.Write bound = (Statement.Write) Console.bind(author, sql);
    Batch rows = console.await(author.read(bound.rows().orElseThrow(), 0, false)).rows();
    Database.Write write =
        new Database.Write(Optional.empty(), bound.table(), bound.mutation().withRows(rows), false);
    Database.Staging staging =
        console.await(author.stage(List.of(bound.table()), write.id(), author.caller()));
    console.await(author.write(write.into(staging)));
    return new Staged(author, staging);
  }

  private CompletableFuture<Database.Saved> beginMove(Staged write) {
    CompletableFuture<Database.Saved> commit = write.commit();
    assertThat(console.scheduler.runUntil(this::isMoving, 10 * SECOND)).isTrue();
    return commit;
  }

  private boolean isMoving() {
    return StagingTable.allIn(node(2).catalog()).stream().anyMatch(StagingTable::isCommitted);
  }

  private long write(String sql) {
    return console.await(console.startWrite(node(0), ++sequence, sql)).version();
  }

  private CompletableFuture<Database.Answer> read(String sql, boolean latest) {
    return node(2).read(((Statement.Select) Console.bind(node(2), sql)).query(), 0, latest);
  }

  private Database node(int number) {
    return console.cluster.machines().get(number).process().orElseThrow().database();
  }
}
