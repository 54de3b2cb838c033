package dev.dunlin.node.http;

import static dev.dunlin.node.http.Caller.LINES;
import static dev.dunlin.node.http.Caller.json;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Rows, SQL and subscriptions, on a cluster without credentials. */
@Timeout(120)
class HttpTest extends TwoCallers {

  @Test
  void eachLineOfJsonHasItsOwnOutcome() throws Exception {
    first.sql(
        "CREATE TABLE pay (id INT PRIMARY KEY, amount NUMERIC(30, 2) NOT NULL CHECK (amount > 0), note TEXT DEFAULT 'none', extra JSONB)");
    HttpResponse<String> response =
        first.post(
            "/v1/tables/pay/rows?outcomes=all",
            LINES,
            """
            \uFEFF{"id": 1, "amount": 12345678901234567890.01, "extra": {"b": [1, 2.50], "a": null}}\r
            {"id": 2, "amount": "lots"}

            {"id": 3, "amount": -1}
            {"id": 4}
            {"id": 5, "amount": 1, "ammount": 2}
            {"id": 6, "amount": 1
            {"id": 7, "amount": 1, "note": "\\ud800"}
            {"id": 8, "amount": 1, "id": 9}
            {"extra": "text", "amount": "2.5", "id": 10, "note": null}
            {"id": 11, "amount": 1}
            {"id": 11, "_op": "delete"}
            {"id": 12, "amount": 1, "_op": "remove"}\
            """);

    assertThat(response.statusCode()).isEqualTo(422);
    assertThat(outcomes(response))
        .containsExactly(
            "1 saved",
            "2 22P02",
            "4 23514",
            "5 23502",
            "6 42703",
            "7 22P04",
            "8 22021",
            "9 42701",
            "10 saved",
            "11 saved",
            "12 saved",
            "13 22023");
    assertThat(second.attempt("SELECT * FROM pay ORDER BY id").body())
        .contains(
            "[[1,12345678901234567890.01,\"none\",{\"a\": null, \"b\": [1, 2.50]}],[10,2.50,null,\"text\"]]");
  }

  @Test
  void aPartialRowWipesNothingUnlessTheRequestSaysSo() throws Exception {
    first.sql(
        "CREATE TABLE parts (id INT PRIMARY KEY, n INT CHECK (n > 0), note TEXT DEFAULT 'none')");
    first.sql("INSERT INTO parts VALUES (1, 5, 'a'), (2, NULL, 'b')");
    String path = "/v1/tables/parts/rows";
    String all = "SELECT * FROM parts ORDER BY id";

    HttpResponse<String> refused = first.post(path, "text/csv", "id,note\n3,x\n4,x\n1,x\n5,x");
    assertThat(refused.statusCode()).isEqualTo(409);
    assertThat(refused.body()).contains("(id)=(1) leaves out n,", "partial=merge");
    assertThat(first.post(path, LINES, "{\"id\": 6, \"n\": 1}\n{\"id\": 6}").statusCode())
        .isEqualTo(409);
    assertThat(first.post(path + "?partial=yes", "text/csv", "id\n1").statusCode()).isEqualTo(400);
    assertThat(first.post(path, "text/csv", "id,note\n2,x\n3,x").statusCode()).isEqualTo(200);
    assertThat(second.attempt(all).body()).contains("[[1,5,\"a\"],[2,null,\"x\"],[3,null,\"x\"]]");

    String merged =
        """
        {"id": 1, "note": "c"}
        {"id": 2, "n": 7}
        {"id": 2, "note": null}
        {"id": 3, "_op": "delete"}
        {"id": 3, "n": 8}\
        """;
    assertThat(first.post(path + "?partial=merge", LINES, merged).statusCode()).isEqualTo(200);
    assertThat(first.post(path + "?partial=merge", "text/csv", "id,n\n1,9\n2,-1").body())
        .contains("23514");
    assertThat(second.attempt(all).body()).contains("[[1,5,\"c\"],[2,7,null],[3,8,\"none\"]]");

    first.post(path + "?partial=replace", "text/csv", "id\n1");
    assertThat(second.attempt(all).body()).contains("[[1,null,\"none\"],");
  }

  @Test
  void theRowsOfAKeyAreTriedTogetherThoughTheyGoInSeveralPieces() throws Exception {
    first.sql("CREATE TABLE long_parts (id INT PRIMARY KEY, a INT NOT NULL, b INT)");
    String path = "/v1/tables/long_parts/rows";
    String between = "{\"id\": 1, \"a\": 1, \"b\": 1}\n".repeat(9000);
    // Some of these keys share a shard with the key 1, whose rows fill a piece.
    Function<String, String> forEachKey =
        line -> IntStream.range(2, 200).mapToObj(line::formatted).collect(Collectors.joining());
    String start = forEachKey.apply("{\"id\": %d, \"a\": 2, \"b\": 2}\n") + between;

    String wiping = start + forEachKey.apply("{\"id\": %d, \"a\": 3}\n");
    String merged = start + forEachKey.apply("{\"id\": %d, \"b\": 3}\n");
    assertThat(first.post(path, LINES, wiping).statusCode()).isEqualTo(409);
    assertThat(second.attempt("SELECT count(*) FROM long_parts").body()).contains("[[0]]");
    assertThat(first.post(path + "?partial=merge", LINES, merged).statusCode()).isEqualTo(200);
    assertThat(second.attempt("SELECT count(*) FROM long_parts WHERE a = 2 AND b = 3").body())
        .contains("[[198]]");
  }

  @Test
  void aPartialRowOfALowerRevisionLoses() throws Exception {
    first.sql(
        "CREATE TABLE states (id INT PRIMARY KEY, rev INT, a INT NOT NULL, b INT) WITH (revision = 'rev')");
    first.sql("INSERT INTO states VALUES (1, 5, 1, 1)");
    String path = "/v1/tables/states/rows";
    assertThat(first.post(path, "text/csv", "id,rev,a\n1,4,9").statusCode()).isEqualTo(200);
    String merged =
        """
        {"id": 1, "rev": 4, "a": 9}
        {"id": 1, "rev": 6, "b": 2}
        {"id": 1, "b": 3}\
        """;
    assertThat(first.post(path + "?partial=merge", LINES, merged).statusCode()).isEqualTo(200);
    assertThat(first.post(path + "?partial=merge", "text/csv", "id,rev\n2,1").body())
        .contains("23502");
    assertThat(second.attempt("SELECT * FROM states").body()).contains("[[1,6,1,3]]");
  }

  @Test
  void aPartialRowTakesNoValueFromADeletedRevision() throws Exception {
    first.sql(
        "CREATE TABLE cards (id INT PRIMARY KEY, rev INT, holder TEXT) WITH (revision = 'rev')");
    first.sql("DELETE FROM cards WHERE id = 1 AND rev <= 5");
    String merged =
        """
        {"id": 1, "rev": 3, "holder": "late"}
        {"id": 1, "rev": 6}
        {"id": 2, "rev": 5, "_op": "delete"}
        {"id": 2, "rev": 3, "holder": "late"}
        {"id": 2, "rev": 6}\
        """;
    assertThat(first.post("/v1/tables/cards/rows?partial=merge", LINES, merged).statusCode())
        .isEqualTo(200);
    assertThat(second.attempt("SELECT * FROM cards ORDER BY id").body())
        .contains("[[1,6,null],[2,6,null]]");
  }

  @Test
  void noColumnPassesForTheOperation() throws Exception {
    first.sql(
        "CREATE TABLE audit (id INT PRIMARY KEY, _op TEXT); INSERT INTO audit VALUES (1, 'delete')");
    HttpResponse<Stream<String>> response = first.follow("/v1/subscribe/audit");
    response.body().close();
    assertThat(response.statusCode()).isEqualTo(400);
  }

  @Test
  void csvMayHaveSpacesAndSpareCommas() throws Exception {
    first.sql("CREATE TABLE typed (n INT, name TEXT)");
    String path = "/v1/tables/typed/rows";
    assertThat(outcomes(first.post(path, "text/csv", "n, name\n1, a\n2, \"b, c\"\n,\n")))
        .containsExactly("4 22P04");
    assertThat(outcomes(first.post(path, "text/csv", "n,name,\n3, d,\n4,e,f\n")))
        .containsExactly("3 22P04");
    assertThat(first.sql("SELECT * FROM typed ORDER BY n"))
        .isEqualTo("[[1,\"a\"],[2,\"b, c\"],[3,\" d\"]]");
  }

  @Test
  void csvGoesByItsHeader() throws Exception {
    first.sql(
        "CREATE TABLE \"Shop list\" (id INT PRIMARY KEY, name TEXT, token UUID DEFAULT gen_random_uuid())");
    String path = "/v1/tables/Shop%20list/rows";
    HttpResponse<String> response =
        first.post(path, "text/csv", "\uFEFF Name ,id\r\n\"a,\nb\",1\r\n\r\n,2\r\nc\r\n\"\",3\r\n");
    assertThat(outcomes(response)).containsExactly("6 22P04");
    assertThat(
            first
                .post(
                    path + "?delimiter=%3B",
                    "text/csv; charset=windows-1252",
                    "id;name\n4;café".getBytes(ISO_8859_1))
                .statusCode())
        .isEqualTo(200);

    assertThat(first.post(path, "text/csv", "id;name\n5;x").body()).contains("another delimiter");
    assertThat(first.post(path, "text/csv", "id,name\n5,x".getBytes(UTF_16)).body())
        .contains("UTF-16");
    assertThat(first.post(path, "text/csv", "id,name\n5,x\n6,\"y").body()).contains("unterminated");
    assertThat(first.post(path, "text/csv", "id\n5\n" + "x\n".repeat(1001)).body())
        .contains("none was saved");
    assertThat(first.post(path, LINES, "[\n{\"id\": 5}\n]").body()).contains("a JSON array");
    assertThat(first.sql("SELECT id, name FROM \"Shop list\" ORDER BY id"))
        .isEqualTo("[[1,\"a,\\nb\"],[2,null],[3,\"\"],[4,\"café\"]]");
    assertThat(first.sql("SELECT count(DISTINCT token) FROM \"Shop list\"")).isEqualTo("[[4]]");
  }

  @Test
  void aRowPastItsRetentionIsRefusedAlone() throws Exception {
    first.sql(
        "CREATE TABLE recent (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL DEFAULT now()) WITH (event_time = 'at', retention = '1 hour')");
    assertThat(
            outcomes(
                first.post(
                    "/v1/tables/recent/rows",
                    LINES,
                    "{\"id\":1}\n{\"id\":2,\"at\":\"2001-01-01T00:00:00Z\"}")))
        .containsExactly("2 23514");
    assertThat(first.sql("SELECT id FROM recent")).isEqualTo("[[1]]");
  }

  @Test
  void aRepeatWithItsKeyCountsOnceOnAnyNode() throws Exception {
    first.sql("CREATE TABLE tally (id INT PRIMARY KEY, n INT)");
    String rows = "{\"id\":1,\"n\":1}\n{\"id\":2,\"n\":\"bad\"}";
    String answer =
        first.with("Idempotency-Key", "7c9e").post("/v1/tables/tally/rows", LINES, rows).body();
    for (Caller node : List.of(first, second)) {
      node.with("Idempotency-Key", "till:1").sql("UPDATE tally SET n = n + 10");
      assertThat(
              node.with("Idempotency-Key", "7c9e")
                  .post("/v1/tables/tally/rows", LINES, rows)
                  .body())
          .isEqualTo(answer);
    }
    // A correction is another request, and needs a key of its own.
    second
        .with("Idempotency-Key", "7c9f")
        .post("/v1/tables/tally/rows", LINES, "{\"id\":2,\"n\":2}");
    assertThat(first.sql("SELECT * FROM tally ORDER BY id")).isEqualTo("[[1,11],[2,2]]");
  }

  @Test
  void sqlTakesParametersAndSettingsAndTellsItsErrors() throws Exception {
    HttpResponse<String> typed =
        first.post(
            "/v1/sql?timezone=Asia/Tokyo",
            "application/json",
            """
            {"sql": "SELECT $1::text, $2::numeric, 2 = ANY($3), $4::timestamptz, 'NaN'::float8, $5::int",
             "params": ["'; DROP", 0.10000000000000000010, [1, 2], "2027-01-04T10:00:00Z", null]}\
            """);
    assertThat(typed.body())
        .contains(
            "[[\"'; DROP\",0.10000000000000000010,true,\"2027-01-04T19:00:00+09:00\",\"NaN\",null]]");
    HttpResponse<String> zeros =
        first.post(
            "/v1/sql",
            "application/json",
            """
            {"sql": "SELECT $1::float8::text, $2::float4::text, $3::int, $4::numeric, $5::jsonb, $6::float8",
             "params": [-0.0, -0, -0, -0.00, [-0.0], -0.5]}\
            """);
    assertThat(zeros.body()).contains("[[\"-0\",\"-0\",0,0.00,[0.0],-0.5]]");

    HttpResponse<String> failed =
        first.attempt(
            "CREATE TABLE half (id INT PRIMARY KEY); SELECT nope FROM half; DROP TABLE half");
    assertThat(failed.statusCode()).isEqualTo(400);
    assertThat(json(failed).at("/error/code").asString()).isEqualTo("42703");
    assertThat(json(failed).at("/results").toString())
        .isEqualTo("[{\"command\":\"CREATE TABLE\"}]");
    first.sql("CREATE TABLE half (id INT PRIMARY KEY)");
    failed = first.attempt("INSERT INTO half VALUES (1) RETURNING _version; SELECT nope");
    assertThat(json(failed).at("/error/code").asString()).isEqualTo("40003");
    assertThat(json(failed).at("/error/message").asString()).contains("are saved", "42703");
    for (String sql : List.of("SUBSCRIBE half", "COPY half FROM STDIN", "COPY half TO STDOUT")) {
      assertThat(json(first.attempt(sql)).at("/error/code").asString()).isEqualTo("0A000");
    }
    assertThat(first.get("/v1/subscribe/half%3B%20DROP%20TABLE%20half").statusCode())
        .isEqualTo(404);
    assertThat(first.get("/v1/subscribe/half?after=1%3BDROP").statusCode()).isEqualTo(400);
  }

  @Test
  void aSubscriptionResumesOnAnotherNodeWithNoGapAndNoRepeat() throws Exception {
    first.sql(
        "CREATE TABLE sales (id INT PRIMARY KEY, shop TEXT, n INT); INSERT INTO sales VALUES (1, E'a\\n\\nid: 9', 1);"
            + "CREATE MATERIALIZED VIEW sums AS SELECT shop, sum(n) AS total FROM sales GROUP BY 1");
    String id;
    try (Stream<String> stream = first.follow("/v1/subscribe/sums").body()) {
      Iterator<String> lines = stream.iterator();
      assertThat(event(lines))
          .contains("event: columns")
          .last()
          .asString()
          .contains("\"key\":[\"shop\"]");
      List<String> snapshot = event(lines);
      assertThat(snapshot)
          .hasSize(3)
          .first()
          .asString()
          .endsWith("\"_op\":\"insert\",\"shop\":\"a\\n\\nid: 9\",\"total\":1}");
      id = snapshot.getLast().substring("id: ".length());
    }
    first.sql("UPDATE sales SET n = 2; UPDATE sales SET n = 3");

    try (Stream<String> stream =
        second.with("Last-Event-ID", id).follow("/v1/subscribe/sums").body()) {
      Iterator<String> lines = stream.iterator();
      List<String> changes = new ArrayList<>();
      while (changes.stream().noneMatch(line -> line.endsWith("\"total\":3}"))) {
        event(lines).stream().filter(line -> line.contains("\"total\":")).forEach(changes::add);
      }
      assertThat(changes)
          .hasSizeBetween(1, 2)
          .allMatch(line -> line.contains("replace"))
          .doesNotHaveDuplicates();
      first.sql("DROP MATERIALIZED VIEW sums");
      List<String> last = List.of();
      while (lines.hasNext()) {
        last = event(lines);
      }
      assertThat(last).contains("event: failure").anyMatch(line -> line.contains("42P01"));
    }
  }

  /** By the HTML standard, a stream's first event sets the client's position even with no id. */
  @Test
  void theFirstEventOfAStreamKeepsItsClientsPosition() throws Exception {
    first.sql("CREATE TABLE marks (id INT PRIMARY KEY)");
    String path = "/v1/subscribe/marks";
    String id;
    try (Stream<String> stream = first.follow(path + "?snapshot=false").body()) {
      Iterator<String> lines = stream.iterator();
      List<String> columns = event(lines);
      id = event(lines).getLast().substring("id: ".length());
      assertThat(columns).contains("event: columns", "id: " + id);
    }
    first.sql("INSERT INTO marks VALUES (1)");

    assertThat(firstEvent(second, path + "?after=" + id)).contains("event: columns", "id: " + id);
    for (String query : List.of("", "?snapshot=false", "?after=1", "?cause=true")) {
      assertThat(firstEvent(second.with("Last-Event-ID", id), path + query))
          .as(query)
          .contains("event: columns", "id: " + id);
    }
    assertThat(firstEvent(second, path)).noneMatch(line -> line.startsWith("id:"));
  }

  private static List<String> firstEvent(Caller caller, String path) throws Exception {
    try (Stream<String> stream = caller.follow(path).body()) {
      return event(stream.iterator());
    }
  }

  @Test
  void aPageOfAnotherOriginCanDoNothing() throws Exception {
    String create = "CREATE TABLE planted (id INT PRIMARY KEY)";
    for (Caller page :
        List.of(
            first.with("Origin", "http://shop.example"),
            first.with("Origin", "null"),
            first.with("Origin", "http://127.0.0.1:1"),
            first.with("Sec-Fetch-Site", "same-site"))) {
      assertThat(page.attempt(create).statusCode()).isEqualTo(403);
      assertThat(page.get("/v1/subscribe/pay").statusCode()).isEqualTo(403);
    }
    // A form can send only these types, whatever its browser says of its origin.
    for (String type :
        List.of("text/plain", "application/x-www-form-urlencoded", "multipart/form-data")) {
      assertThat(first.post("/v1/sql", type, create).statusCode()).isEqualTo(415);
    }
    assertThat(
            raw(
                "OPTIONS /v1/sql HTTP/1.1\r\nHost: localhost\r\nOrigin: http://shop.example\r\n\r\n"))
        .startsWith("HTTP/1.1 403")
        .doesNotContainIgnoringCase("access-control")
        .contains("frame-ancestors 'none'");
    assertThat(
            raw(
                "POST /v1/sql HTTP/1.1\r\nHost: shop.example:80\r\nOrigin: http://shop.example:80\r\nContent-Type: application/sql\r\nContent-Length: "
                    + create.length()
                    + "\r\n\r\n"
                    + create))
        .startsWith("HTTP/1.1 403");
    assertThat(first.with("Origin", first.origin()).attempt("SELECT * FROM planted").statusCode())
        .isEqualTo(404);
  }

  @Test
  void aRequestThatIsMalformedTooLargeOrCutShortSavesNothing() throws Exception {
    first.sql("CREATE TABLE untouched (id INT PRIMARY KEY)");
    String head =
        "POST /v1/tables/untouched/rows HTTP/1.1\r\nHost: [::1]:1\r\nContent-Type: text/csv\r\n";
    assertThat(raw(head + "Content-Length: 99999999\r\nExpect: 100-continue\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(raw(head + "Content-Length: 9\r\nExpect: 100-continue\r\n\r\nid\n1\n"))
        .isEqualTo("HTTP/1.1 100 Continue\r\n\r\n");
    assertThat(raw(head + "Transfer-Encoding: chunked\r\n\r\n5\r\nid\n1\n\r\nzz\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(raw(head + "X: " + "x".repeat(17_000) + "\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(raw("GET /%zz HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(first.sql("SELECT * FROM untouched")).isEqualTo("[]");
  }

  private static List<String> outcomes(HttpResponse<String> response) {
    assertThat(json(response).has("rows")).as(response.body()).isTrue();
    return json(response)
        .get("rows")
        .valueStream()
        .map(row ->
            row.get("line")
                + " "
                + (row.has("error") ? row.at("/error/code") : row.get("outcome")).asString())
        .toList();
  }

  private static List<String> event(Iterator<String> lines) {
    return Stream.generate(lines::next).takeWhile(line -> !line.isEmpty()).toList();
  }

  private static String raw(String request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
