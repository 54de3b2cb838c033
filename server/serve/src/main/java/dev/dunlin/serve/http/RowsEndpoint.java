package dev.dunlin.serve.http;

import dev.dunlin.core.SqlException;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.serve.copy.CopyInput;
import dev.dunlin.serve.copy.NamedRows;
import dev.dunlin.serve.copy.PartialRule;
import dev.dunlin.serve.copy.RowLoader;
import dev.dunlin.serve.session.FailedRepeat;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.TableFeed;
import dev.dunlin.sql.Statement;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Saves a body of JSON Lines or CSV in a table, and says what became of each row. */
final class RowsEndpoint {
  private static final List<String> CSV_OPTIONS =
      List.of("delimiter", "null", "quote", "escape", "date_order", "decimal");

  private RowsEndpoint() {}

  static void answer(Exchange exchange, Sessions sessions, String table) throws IOException {
    Map<String, String> parameters = Sessions.parametersForRelation(exchange);
    boolean listsAll = parameters.remove("outcomes", "all");
    PartialRule rule = PartialRule.of(parameters.remove("partial"));
    Fingerprint request = new Fingerprint().add(rule.name());
    // Whether the request has a name shows only in its session, which takes the other parameters.
    AtomicBoolean isNamed = new AtomicBoolean();
    CopyInput.Source hashed = CopyInput.Source.hashing(exchange::nextPiece, request);
    CopyInput input = new CopyInput(() -> isNamed.get() ? hashed.next() : exchange.nextPiece());
    NamedRows rows = rowsOf(exchange, input, parameters, request);
    try (ClientMemory.Share memory = sessions.memory().open("this request");
        Session session = sessions.open(exchange, parameters, new Results(memory), () -> {})) {
      isNamed.set(session.hasWriteId());
      TableFeed.Outcome outcome =
          FailedRepeat.guard(
              session, () -> new TableFeed(session, table).save(rows, rule, request, memory));
      // The rows are saved, so the answer may not fail for want of memory. It is sent as it is
      // made.
      tell(exchange, outcome, rows.warnings(), listsAll);
    }
  }

  private static NamedRows rowsOf(
      Exchange exchange, CopyInput input, Map<String, String> parameters, Fingerprint request) {
    return switch (exchange.mediaType()) {
      case "application/x-ndjson", "application/jsonl" -> NamedRows.jsonLines(input);
      case "text/csv" -> {
        List<Statement.CopyOption> options = new ArrayList<>();
        for (String name : CSV_OPTIONS) {
          Optional.ofNullable(parameters.remove(name))
              .ifPresent(value -> options.add(new Statement.CopyOption(name, List.of(value))));
        }
        String charset = Objects.toString(HttpUtil.getCharsetAsSequence(exchange.request), "UTF8");
        options.add(
            new Statement.CopyOption("encoding", List.of(charset.replaceAll("\"|;.*", ""))));
        options.forEach(option -> request.add(option.name()).add(option.values().getFirst()));
        yield NamedRows.csv(input, options);
      }
      default ->
          throw Failures.wrongMediaType("application/x-ndjson, application/jsonl or text/csv");
    };
  }

  private static void tell(
      Exchange exchange, TableFeed.Outcome outcome, List<SqlException> warnings, boolean listsAll)
      throws IOException {
    Deque<RowLoader.Refusal> refusals = new ArrayDeque<>(outcome.loaded().refusals());
    HttpResponseStatus status =
        refusals.isEmpty() ? HttpResponseStatus.OK : HttpResponseStatus.UNPROCESSABLE_ENTITY;
    long[] lines = outcome.loaded().lines().values();
    Json json = new Json();
    json.out
        .writeStartObject()
        .writeNumberProperty("saved", lines.length)
        .writeNumberProperty("refused", refusals.size())
        .writeNumberProperty("version", outcome.saved().version())
        .writeArrayPropertyStart("rows");
    int row = listsAll ? 0 : lines.length;
    while (row < lines.length || !refusals.isEmpty()) {
      json.out.writeStartObject();
      if (refusals.isEmpty() || (row < lines.length && lines[row] < refusals.element().line())) {
        json.out
            .writeNumberProperty("line", lines[row])
            .writeStringProperty("outcome", "saved")
            .writeNumberProperty("version", outcome.saved().positions().values()[row++]);
      } else {
        json.out
            .writeNumberProperty("line", refusals.element().line())
            .writeStringProperty("outcome", "refused")
            .writePOJOProperty("error", Failures.json(refusals.remove().error()));
      }
      json.out.writeEndObject();
      json.sendIfFull(exchange, status);
    }
    json.out.writeEndArray();
    json.writeWarnings(warnings);
    json.out.writeEndObject();
    json.respond(exchange, status);
  }
}
