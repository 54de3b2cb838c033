package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Saved;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Changes;
import dev.dunlin.node.TestCluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each write sets some accounts to balances that total 0, so any other total is of part of one. */
@Timeout(120)
class WholeRequestsTest {
  private static final int ACCOUNTS = 12;
  private static final int WRITERS = 6;
  private static final int WRITES = 25;

  private static TestCluster cluster;
  private static DunlinClient client;

  @BeforeAll
  static void start(@TempDir Path directory) {
    cluster = TestCluster.start(directory, 3);
    client = DunlinClient.connect(cluster.addresses());
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void theGoodRowsOfAPostAreOneCommit() throws Exception {
    try (Subscriber books = follow("posted");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Long>> writers =
          IntStream.range(0, WRITERS).<Callable<Long>>mapToObj(n -> () -> postAll(n)).toList();
      long last = 0;
      for (Future<Long> writer : threads.invokeAll(writers)) {
        last = Math.max(last, writer.get());
      }
      assertThat(changesThrough(books, last)).containsExactly("[12, 0]");
    }
  }

  @Test
  void aPostInPartsIsSavedToo() throws Exception {
    node(0).sql("CREATE TABLE loaded (id INT PRIMARY KEY, amount INT)");
    HttpResponse<String> answer =
        node(1).post("/v1/tables/loaded/rows?write_mode=parts", Caller.LINES, lines(5));

    assertThat(answer.statusCode()).isEqualTo(200);
    assertThat(node(2).sql("SELECT count(*), sum(amount) FROM loaded")).isEqualTo("[[12,0]]");
  }

  /** Its first key has an unanswered write, behind which a plain write would be cut in two. */
  @Test
  void aWholeWriteOfTheJavaClientIsOneCommitAndKeepsItsOrder() throws Exception {
    try (Subscriber books = follow("sent")) {
      RelationInfo table = client.describe("sent");
      List<CompletableFuture<Saved>> writes = new ArrayList<>();
      writes.add(client.writeWhole(table, rows(table, 0, ACCOUNTS, 0)));
      for (int n = 1; n <= WRITES; n++) {
        writes.add(client.writeWhole(table, rows(table, n % 2 == 0 ? 0 : 6, ACCOUNTS, n)));
      }
      long last = writes.stream().mapToLong(write -> write.join().version()).max().orElseThrow();

      assertThat(changesThrough(books, last)).containsExactly("[12, 0]");
      assertThat(node(0).sql("SELECT amount FROM sent WHERE id IN (0, 6) ORDER BY id"))
          .isEqualTo("[[24],[25]]");
    }
  }

  /** They are sent over several epochs, whose ends would fall between the shards of some. */
  @Test
  void wholeWritesOfOtherKeysGoSideBySideAndEachHasOnePosition() throws Exception {
    node(0).sql("CREATE TABLE many (id INT PRIMARY KEY, amount INT)");
    RelationInfo table = client.describe("many");
    List<CompletableFuture<Saved>> writes =
        IntStream.range(0, 1000)
            .mapToObj(
                n -> client.writeWhole(table, rows(table, n * ACCOUNTS, (n + 1) * ACCOUNTS, n)))
            .toList();

    assertThat(writes)
        .extracting(CompletableFuture::join)
        .allSatisfy(saved -> assertThat(saved.positions().values()).containsOnly(saved.version()));
  }

  private static long postAll(int writer) throws Exception {
    long version = 0;
    for (int n = 1; n <= WRITES; n++) {
      HttpResponse<String> answer =
          node(writer % 3)
              .post(
                  "/v1/tables/posted/rows",
                  Caller.LINES,
                  lines(writer * 100 + n) + "{\"id\": \"bad\"}\n");
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(422);
      version = Caller.json(answer).get("version").asLong();
    }
    return version;
  }

  private static String lines(int amount) {
    return IntStream.range(0, ACCOUNTS)
        .mapToObj(id -> "{\"id\": %d, \"amount\": %d}\n".formatted(id, signed(amount, id)))
        .collect(Collectors.joining());
  }

  private static Batch rows(RelationInfo table, int from, int to, int amount) {
    BatchBuilder rows = new BatchBuilder(table.types(), 0);
    IntStream.range(from, to).forEach(id -> rows.add(1, (long) id, signed(amount, id)));
    return rows.build();
  }

  private static long signed(int amount, int id) {
    return id % 2 == 0 ? amount : -amount;
  }

  /** Makes a table, and follows its count and total from after their snapshot. */
  private static Subscriber follow(String table) throws Exception {
    node(0).sql("CREATE TABLE " + table + " (id INT PRIMARY KEY, amount INT)");
    node(0)
        .sql(
            "CREATE MATERIALIZED VIEW %s_books AS SELECT count(*), sum(amount) FROM %1$s"
                .formatted(table));
    Subscriber books = client.subscribe(table + "_books");
    books.next();
    return books;
  }

  private static List<String> changesThrough(Subscriber books, long version) throws Exception {
    List<String> rows = new ArrayList<>();
    for (long reached = 0; reached < version; ) {
      Changes changes = books.next();
      IntStream.range(0, changes.rows().size())
          .forEach(row -> rows.add(changes.rows().row(row).toString()));
      reached = changes.version();
    }
    return rows;
  }

  private static Caller node(int number) {
    return Caller.plain(cluster.port(number));
  }
}
