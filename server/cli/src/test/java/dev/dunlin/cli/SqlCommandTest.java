package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Address;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SqlCommandTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = Run.cluster(directory, 3);
  }

  @AfterAll
  static void stop() throws IOException, InterruptedException {
    cluster.stop();
  }

  @Test
  void aPipeMustEndEachWriteAndEachLoadWithItsMark() {
    sql("-c", "CREATE TABLE marked (id INT); INSERT INTO marked VALUES (1)").assertSuccess();
    piped("INSERT INTO marked VALUES (2);\nDELETE FROM marked\n").assertFailure("semicolon");
    piped("WITH a AS (SELECT 1) DELETE FROM marked").assertFailure("semicolon");
    Stream.of(
            "WITH a AS (SELECT 1) TABLE a", "(SELECT 1) UNION (SELECT 2)", "COPY marked TO STDOUT")
        .forEach(read -> piped(read).assertSuccess());
    piped("COPY marked FROM STDIN;\n3\n").assertFailure("\\.");
    piped("COPY marked FROM STDIN;\n4\n\\.").assertSuccess();
    assertThat(piped("SELECT sum(id) * 111 FROM marked").assertSuccess()).contains("777");
  }

  /** A handler would run in another thread, and race with the end of the pipe. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelItselfEndsALoadFromAPipeAtASignal(@TempDir Path jars) throws Exception {
    sql("-c", "CREATE TABLE loaded (id INT)").assertSuccess();
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Main-Class", Main.class.getName());
    manifest
        .getMainAttributes()
        .putValue(
            "Class-Path",
            Stream.of(System.getProperty("java.class.path").split(":", -1))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(jars.resolve("dunlin.jar")), manifest).close();
    ProcessBuilder launcher =
        new ProcessBuilder(
            "bash",
            "-c",
            ". ../../dist/src/launch.sh; launch \"$0\" sql \"$@\"",
            "" + jars,
            "--connect=" + node(),
            "-c",
            "INSERT INTO loaded VALUES (777); COPY loaded FROM STDIN");
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process shell = launcher.start();
    try {
      shell.outputWriter().append("1234").flush();
      assertThat(shell.inputReader().readLine()).isEqualTo("INSERT 0 1");
      String status = Files.readString(Path.of("/proc/" + shell.pid() + "/status"));
      long handled =
          Long.parseUnsignedLong(status.replaceAll("(?s).*SigCgt:\\s*(\\w+).*", "$1"), 16);
      long hangUpInterruptQuitAndTerminate = 0x4007;
      assertThat(handled & hangUpInterruptQuitAndTerminate).isZero();
    } finally {
      shell.destroy();
      shell.waitFor();
    }
    assertThat(sql("-c", "SELECT sum(id) FROM loaded").assertSuccess()).contains("777");
  }

  @Test
  void aViewsOwnErrorIsShownInATransaction() {
    sql("-c", "BEGIN; CREATE MATERIALIZED VIEW wrong AS TABLE absent").assertFailure("42P01");
  }

  @Test
  void aDescribedNameMeansWhatItDoesInAQuery() {
    sql("-c", "CREATE SCHEMA risk; CREATE TABLE twin (own INT); CREATE TABLE risk.twin (score INT)")
        .assertSuccess();
    assertThat(sql("-c", "\\d twin;").assertSuccess()).contains("own").doesNotContain("score");
    for (String text : List.of("\\d risk.\"twin\"", "SET search_path = risk;\n\\d twin")) {
      assertThat(sql("-c", text).assertSuccess()).contains("score").doesNotContain("own");
    }
    assertThat(sql("-c", "\\d").assertSuccess()).contains("risk.twin");
    sql("-c", "\\d absent").assertFailure("42P01");
  }

  @Test
  void printsWhatPsqlPrints() throws Exception {
    String script =
        """
        CREATE TABLE shown (id INT PRIMARY KEY, "a long name" TEXT, n NUMERIC(6, 2));
        INSERT INTO shown VALUES (1, 'semi;colon -- ', 2.5), (20, E'two\\nlines', NULL);
        COPY shown FROM STDIN (FORMAT csv);
        300,日本語,1000
        \\.
        SELECT * FROM shown ORDER BY id; SELECT id FROM shown WHERE id < 0;
        UPDATE shown SET n = 1 WHERE id = 1 RETURNING n;
        COPY (SELECT id, n FROM shown ORDER BY id) TO STDOUT;
        DROP TABLE shown
        """;
    Path clean = Files.writeString(directory.resolve("clean.sql"), script);
    ProcessBuilder psql =
        new ProcessBuilder("psql", "-X", "-f", "" + clean, "postgresql://u@" + node() + "/d");
    psql.environment().put("PGCLIENTENCODING", "UTF8");
    byte[] printed = psql.redirectErrorStream(true).start().getInputStream().readAllBytes();
    String expected = new String(printed, StandardCharsets.UTF_8).replaceAll(" +\n", "\n");

    assertThat(sql("-f", clean).assertSuccess()).contains("(3 rows)").isEqualTo(expected);
    Path windows = directory.resolve("windows.sql");
    Files.writeString(windows, "\uFEFF" + script.replace("\n", "\r\n"));
    assertThat(sql("-f", windows).assertSuccess()).isEqualTo(expected);
  }

  @Test
  void textIsSavedAsItWasGivenOrRefused() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("ends.sql"),
            "CREATE TABLE ends (note TEXT);\r\nCOPY ends FROM STDIN CSV;\r\n\"a\r\nb\"\r\n\\.\r\nSELECT length(note) * 111 FROM ends");
    assertThat(sql("-f", file).assertSuccess()).contains("444");
    sql("-c", "INSERT INTO ends VALUES ('M\uFFFD\uFFFDller')").assertFailure("encoding");
  }

  @Test
  void aStatementThatCtrlCHasCutShortDoesNotRun() throws Exception {
    sql("-c", "CREATE TABLE kept (id INT)").assertSuccess();
    for (int round = 0; round < 3; round++) {
      Process shell =
          new ProcessBuilder(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "sql",
                  "--connect=" + node())
              .start();
      shell
          .getOutputStream()
          .write(
              "INSERT INTO kept VALUES (1);\nDELETE FROM kept\n".getBytes(StandardCharsets.UTF_8));
      shell.getOutputStream().flush();
      assertThat(shell.inputReader().readLine()).isEqualTo("INSERT 0 1");
      // This sends a signal and closes the pipe, as Ctrl-C does by ending the other program.
      shell.destroy();
      shell.waitFor();
    }
    assertThat(sql("-c", "SELECT count(*) * 111 FROM kept").assertSuccess()).contains("333");
  }

  @Test
  void nothingRunsAfterOutputWasLost() throws Exception {
    sql("-c", "CREATE TABLE exported (id INT); INSERT INTO exported VALUES (7007)").assertSuccess();
    Writer closed = Writer.nullWriter();
    closed.close();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(closed))
            .setErr(new PrintWriter(Writer.nullWriter()))
            .execute(
                "sql",
                "--connect=" + node(),
                "-c",
                "TABLE exported; DELETE FROM exported",
                "-c",
                "DELETE FROM exported");
    assertThat(status).isOne();
    assertThat(sql("-c", "TABLE exported").assertSuccess()).contains("7007");
  }

  @Test
  void eachStatementOfACommandIsSavedAsItIsShownUnlessInABlock() {
    sql("-c", "CREATE TABLE apart (id INT)").assertSuccess();
    sql("-c", "INSERT INTO apart VALUES (1001); SELECT 1 / 0").assertFailure("22012");
    sql("-c", "BEGIN; INSERT INTO apart VALUES (2002); SELECT 1 / 0; COMMIT")
        .assertFailure("22012");
    assertThat(sql("-c", "TABLE apart").assertSuccess()).contains("1001").doesNotContain("2002");
  }

  @Test
  void viewsThatAreSentTogetherStopAtTheFirstError() throws Exception {
    sql("-c", "CREATE TABLE base (id INT PRIMARY KEY); INSERT INTO base VALUES (1)")
        .assertSuccess();
    List<String> mistakes =
        List.of(
            "bad AS SELECT '😀', nope FROM base", "bad AS SELECT FROM FROM", "one AS TABLE base");
    for (String mistake : mistakes) {
      Path script =
          Files.writeString(
              directory.resolve("views.sql"),
              Stream.of(
                      "one AS SELECT id, '😀' AS face FROM base",
                      "two AS SELECT count(*) FROM base",
                      "three AS SELECT id + 1 AS id FROM one",
                      mistake,
                      "never AS TABLE base")
                  .map(view -> "CREATE MATERIALIZED VIEW " + view + ";\n")
                  .collect(Collectors.joining()));
      Run run = sql("-f", script);
      assertThat(run.out()).isEqualTo("CREATE MATERIALIZED VIEW\n".repeat(3));
      assertThat(run.errors()).contains(script + ":4: ERROR");
      assertThat(sql("-c", "COPY (TABLE three) TO STDOUT").assertSuccess()).isEqualTo("2\n");
      assertThat(sql("-c", "TABLE never").errors()).contains("42P01");
      sql("-c", "DROP MATERIALIZED VIEW one, two, three").assertSuccess();
    }
  }

  @Test
  void noViewStaysThatWasBuiltBesideAnEarlierOneThatFails() throws Exception {
    sql(
            "-c",
            "CREATE TABLE crowd (id INT PRIMARY KEY, k INT); CREATE TABLE few (id INT PRIMARY KEY); INSERT INTO crowd SELECT n, 0 FROM generate_series(1, 20000) n")
        .assertSuccess();
    Path script =
        Files.writeString(
            directory.resolve("overlapped.sql"),
            """
            CREATE MATERIALIZED VIEW pairs AS SELECT a.id, b.id AS other FROM crowd a JOIN crowd b USING (k);
            CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM few;
            """);
    Run run = sql("-f", script);
    assertThat(run.errors()).contains(script + ":1: ERROR", "54000");
    assertThat(sql("-c", "TABLE quick").errors()).contains("42P01");
    sql("-c", "DROP TABLE crowd, few CASCADE").assertSuccess();
  }

  @Test
  void dataFromStandardInputIsLoadedByteForByte() {
    String load =
        "CREATE TABLE piped (id INT, note TEXT); COPY piped FROM STDIN CSV; SELECT sum(length(note)) * 111 FROM piped";
    assertThat(piped("1,\"a\r\n\\.\n\"\r\n2,b\r\n", "-c", load).assertSuccess())
        .contains("COPY 2", "777");
  }

  @Test
  void pipedDataThatEndsInsideALineIsNotLoaded() {
    sql("-c", "CREATE TABLE cut (n BIGINT)").assertSuccess();
    String load = "COPY cut FROM STDIN CSV";
    for (String data : List.of("1234", "1\r\n\"2\"", "1\n".repeat(100_000) + "1234")) {
      piped(data, "-c", load).assertFailure("ended inside a line");
    }
    piped("1\n\"2\n", "-c", load).assertFailure("quote");
    for (String data : List.of("", "700\n", "70\r\n", "7\r")) {
      piped(data, "-c", load).assertSuccess();
    }
    assertThat(sql("-c", "SELECT sum(n) || '!' FROM cut").assertSuccess()).contains(" 777!");
  }

  @Test
  void theWarningsOfACopyAreShown() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("padded.sql"),
            "CREATE TABLE padded (a INT, b INT);\nCOPY padded FROM STDIN CSV;\n,\n\\.\nSELECT 1 / 0");
    sql("-f", file).assertFailure("only empty fields");
  }

  @Test
  void theSessionIsInUtcWhateverTheMachinesZone() {
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    try {
      assertThat(sql("-c", "SHOW TIME ZONE").assertSuccess()).contains("UTC");
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  void anErrorShowsItsPlaceAndEndsTheScript() throws IOException {
    Path file = directory.resolve("bad.sql");
    Files.writeString(file, "SELECT 1;\n\n-- why\nSELECT 2,\n  nope;\nSELECT 'unreached';\n");
    Run run = sql("-f", file);
    run.assertFailure(file + ":5: ERROR:  42703: ");
    assertThat(run.errors()).contains("LINE 5:   nope\n          ^\n");
    assertThat(run.out()).contains("(1 row)").doesNotContain("unreached");
    sql("-c", "SUBSCRIBE nope").assertFailure("LINE 1: SUBSCRIBE nope\n" + " ".repeat(18) + "^");
  }

  @Test
  void badInputIsNamed() throws IOException {
    sql("-f", directory.resolve("absent.sql")).assertFailure("cannot read the file");
    Path latin = directory.resolve("latin.sql");
    Files.writeString(latin, "SELECT 'é'", StandardCharsets.ISO_8859_1);
    sql("-f", latin).assertFailure("not UTF-8");
    sql("-c", "SELECT 'open").assertFailure("42601");
    sql("-c", "\\x").assertFailure("0A000");
    Run.dunlin("sql", "--connect", Address.freeLoopbackRange(1).getFirst(), "-c", "SELECT 1")
        .assertFailure("cannot connect");
  }

  @Test
  void listsRelationsAndColumns() {
    sql("-c", "CREATE TABLE listed (serial_number INT PRIMARY KEY)").assertSuccess();
    assertThat(sql("-c", "\\d").assertSuccess()).contains("listed");
    assertThat(sql("-c", "\\d Listed").assertSuccess()).contains("serial_number");
  }

  @Test
  void aSubscriptionStreamsUntilItsReaderGoes() throws Exception {
    sql("-c", "CREATE TABLE live (id INT PRIMARY KEY); INSERT INTO live VALUES (1)")
        .assertSuccess();
    PipedWriter pipe = new PipedWriter();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        BufferedReader rows = new BufferedReader(new PipedReader(pipe))) {
      threads.execute(() ->
          Main.commandLine()
              .setOut(new PrintWriter(pipe))
              .setErr(new PrintWriter(Writer.nullWriter()))
              .execute("sql", "--connect", node(), "-c", "SUBSCRIBE live"));
      assertThat(rows.readLine()).isEqualTo("_version\t_query_version\t_op\tid");
      assertThat(rows.readLine()).endsWith("insert\t1");
      sql("-c", "DELETE FROM live WHERE id = 1").assertSuccess();
      assertThat(rows.lines().filter(row -> !row.contains("progress")).findFirst().orElseThrow())
          .endsWith("delete\t1");
    }
  }

  private static Run sql(String option, Object value) {
    return Run.dunlin("sql", "--connect", node(), option, value);
  }

  private static Run piped(String script, String... options) {
    InputStream usual = System.in;
    System.setIn(new ByteArrayInputStream(script.getBytes(StandardCharsets.UTF_8)));
    try {
      return Run.dunlin(
          Stream.concat(Stream.of("sql", "--connect", node()), Stream.of(options)).toArray());
    } finally {
      System.setIn(usual);
    }
  }

  private static String node() {
    return cluster.addresses().getFirst();
  }
}
