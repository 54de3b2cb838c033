package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Way;
import dev.dunlin.core.SqlState;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Posts statements and rows with an {@code Idempotency-Key}, each to a random node. */
final class HttpAppender extends NamedAppender {
  private static final int ROWS_MAX = 6;
  private static final int EARLY_COLUMN_ONE_IN = 4;

  private final Http http;

  HttpAppender(Lists lists, Http http, String name, Random random) {
    super(lists, Way.HTTP, name, random);
    this.http = http;
  }

  @Override
  Request nextRequest() {
    if (random.nextBoolean()) {
      Lists.Item item = lists.newItem(ListTable.KEYED);
      return Request.statement(item, item.appendSql());
    }
    List<Lists.Item> items =
        Stream.generate(() -> lists.newItem(ListTable.KEYLESS))
            .limit(2 + random.nextInt(ROWS_MAX - 1))
            .toList();
    // The last line may name the next column to be added. It is refused now, and a repeat of the
    // request, for which the column may exist, must still get the first answer.
    int column = lists.columnsAdded() + 1;
    String early =
        random.nextInt(EARLY_COLUMN_ONE_IN) == 0
            ? ", \"%s\": %d".formatted(Lists.addedColumn(column), column)
            : "";
    return new Request(
        items,
        items.stream()
            .map(item -> item.json(item.equals(items.getLast()) ? early : ""))
            .collect(Collectors.joining("\n")),
        false);
  }

  @Override
  Answer send(Request request, String writeId) throws InterruptedException {
    int node = random.nextInt(lists.stage.addresses.size());
    HttpRequest.Builder post =
        (request.isStatement()
                ? http.request(node, "/v1/sql").header("Content-Type", "application/sql")
                : http.request(node, "/v1/tables/" + ListTable.KEYLESS.sqlName() + "/rows")
                    .header("Content-Type", "application/x-ndjson"))
            .header("Idempotency-Key", writeId)
            .POST(HttpRequest.BodyPublishers.ofString(request.text()));
    try {
      JsonNode body =
          JsonMapper.shared()
              .readTree(http.send(post, HttpResponse.BodyHandlers.ofString()).body());
      if (body.has("error")) {
        return Answer.failure(node, body.at("/error/code").asString(), body.toString());
      }
      List<Lists.Item> refused =
          body.path("rows")
              .valueStream()
              .map(row -> request.items().get(row.get("line").asInt() - 1))
              .toList();
      long version = body.get("version").asLong();
      String done = body.at(request.isStatement() ? "/results/0/command" : "/saved").asString();
      return new Answer(
          node,
          "",
          "%s at version %d, without %s".formatted(done, version, refused),
          version,
          refused);
    } catch (IOException e) {
      return Answer.failure(node, SqlState.CONNECTION_FAILURE, e.toString());
    }
  }

  @Override
  void disconnect() {
    // Each request is a session of its own.
  }
}
