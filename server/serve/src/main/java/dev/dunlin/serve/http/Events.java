package dev.dunlin.serve.http;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.rows.json.JsonCells;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.rows.wire.Replies;
import dev.dunlin.serve.session.Attempt;
import dev.dunlin.serve.session.Catalogs;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.SimpleQuery;
import dev.dunlin.sql.Statement;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;

/**
 * A subscription as server-sent events. An event is one whole version, with a line for each row. A
 * client drops an event that is cut short, so resuming from the last id leaves no gap and no
 * repeat.
 *
 * <p>By the HTML standard, an event with no id sets its client's position to the last id of its own
 * stream, which at first is none. So the events that can come first, with the columns or with a
 * failure, state the position too.
 */
final class Events implements Replies {
  private static final String TYPE = "text/event-stream";
  private static final String LAST_ID = "last-event-id";
  private static final String AFTER = "after";
  private static final String RETRY = "retry: 1000\n";

  /** Only a write shows that a client has gone. */
  private static final long SILENCE_NANOS_MAX = TimeUnit.SECONDS.toNanos(5);

  private static final int OP_COLUMN = 2;
  private static final int LABEL_COLUMNS = 3;

  private final Exchange exchange;
  private final Json json = new Json();
  private final JsonGenerator out = json.out;
  private final Sessions sessions;
  private final String relation;
  private Optional<List<Integer>> key = Optional.empty();

  /** The last version that the client has whole. Empty until it has one. */
  private Optional<String> position;

  /** Whether the stream begins with a progress row, which gives the client its first position. */
  private boolean beginsAtProgress;

  /** Whether the event with the columns is written but for its end, which waits for that row. */
  private boolean isInColumns;

  private boolean showsCause;
  private boolean hasRows;
  private boolean isInEvent;
  private long sentNanos = System.nanoTime();

  Events(Exchange exchange, Sessions sessions, String relation) {
    this.exchange = exchange;
    this.sessions = sessions;
    this.relation = relation;
    position = claimedPosition(exchange);
  }

  void stream() throws IOException {
    Map<String, String> parameters = Sessions.parametersForRelation(exchange);
    beginsAtProgress = parameters.remove("snapshot", "false") && position.isEmpty();
    parameters.remove("snapshot", "true");
    showsCause = parameters.remove("cause", "true");
    parameters.remove("cause", "false");
    parameters.remove(AFTER);
    json.takeForm(parameters);
    String where = Optional.ofNullable(parameters.remove("where")).map(Events::where).orElse("");
    String options =
        where
            + position.map(Events::after).orElse(beginsAtProgress ? " WITHOUT SNAPSHOT" : "")
            + (showsCause ? " WITH (cause)" : "");
    try (Session session =
        sessions
            .open(exchange, parameters, this, this::breakSilence)
            .allowingSubscribe(sessions.sharing())) {
      sessions.sharing().turnstile().pass(sessions.principal());
      String sql = "SUBSCRIBE " + Catalogs.sqlName(relation, sessions.database()) + options;
      SqlException error =
          Attempt.errorOf(() -> new SimpleQuery(session, Command.parse(sql)).run()).orElseThrow();
      if (!hasRows && !exchange.hasBegun()) {
        throw error;
      }
      error(error);
      send();
    }
  }

  /**
   * An EventSource gives up at any status but 200. So it is told of a passing error in an event,
   * also of one that comes before its login, and then tries again. Returns false for others.
   */
  static boolean askToRetry(Exchange exchange, SqlException error) throws IOException {
    boolean isEventSource =
        exchange.header(LAST_ID).filter(id -> !id.isEmpty()).isPresent()
            || exchange.header(HttpHeaderNames.ACCEPT).filter(TYPE::equals).isPresent();
    if (!Failures.isPassing(error) || !isEventSource) {
      return false;
    }
    exchange.beLast();
    Optional<String> position = claimedPosition(exchange).filter(Events::isVersion);
    exchange.respond(HttpResponseStatus.OK, TYPE, RETRY + failure(error) + endOfEvent(position));
    return true;
  }

  /** As the client has written it. A reconnection repeats the URL, so the header comes first. */
  private static Optional<String> claimedPosition(Exchange exchange) {
    return exchange
        .header(LAST_ID)
        .filter(id -> !id.isEmpty())
        .or(() -> Optional.ofNullable(exchange.parameters().get(AFTER)));
  }

  private static String endOfEvent(Optional<String> position) {
    return position.map(id -> "id: " + id + "\n").orElse("") + "\n";
  }

  private static String failure(SqlException error) {
    return "event: failure\ndata: " + Failures.json(error) + "\n";
  }

  private static boolean isVersion(String text) {
    return text.matches("\\d{1,18}");
  }

  /**
   * A text that closed the parentheses to add clauses or statements would not pass for a SELECT's.
   */
  private static String where(String condition) {
    String enclosed = "(" + condition + "\n)";
    if (Command.parse("SELECT " + enclosed).size() != 1) {
      throw new SqlException(SqlState.INVALID_PARAMETER, "where must be one condition");
    }
    return " WHERE " + enclosed;
  }

  private static String after(String version) {
    if (!isVersion(version)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER, "Last-Event-ID and after must be versions");
    }
    return " AFTER " + version;
  }

  @Override
  public void subscribed(Relation bound) {
    key = DroppedColumns.hiddenIn(bound).key();
  }

  @Override
  public void rowDescription(List<Field> fields, Formats formats) {
    List<Field> own = fields.subList(LABEL_COLUMNS + (showsCause ? 1 : 0), fields.size());
    JsonCells.checkNoOpColumn(own);
    if (showsCause) {
      JsonCells.checkNoColumn(Statement.Subscribe.CAUSE, "the cause", own);
    }
    out.writeRaw(RETRY + "event: columns\ndata: ").writeStartObject();
    json.writeColumns(own);
    out.writePOJOProperty(
            "key",
            key.map(places -> places.stream().map(own::get).map(Field::name).toList()).orElse(null))
        .writeEndObject()
        .writeRaw("\n");
    isInColumns = true;
  }

  private void endColumns() {
    if (isInColumns) {
      out.writeRaw(endOfEvent(position));
      isInColumns = false;
    }
  }

  @Override
  public void dataRow(List<Field> fields, Formats formats, ZoneId zone, Batch rows, int row) {
    boolean isProgress = "progress".equals(rows.column(OP_COLUMN).cell(row));
    if (isInColumns && beginsAtProgress && isProgress) {
      position = versionOf(rows, row);
    }
    endColumns();
    out.writeRaw("data: ").writeStartObject();
    for (int c = 0; c < (isProgress ? LABEL_COLUMNS : fields.size()); c++) {
      JsonCells.writeField(json.form(fields.get(c)), rows.column(c).cell(row), zone, json.out);
    }
    out.writeEndObject().writeRaw("\n");
    if (isProgress) {
      position = versionOf(rows, row);
      out.writeRaw(endOfEvent(position));
    }
    hasRows = true;
    isInEvent = !isProgress;
  }

  private static Optional<String> versionOf(Batch rows, int row) {
    return Optional.of(String.valueOf(rows.column(0).cell(row)));
  }

  @Override
  public void error(SqlException error) {
    endColumns();
    if (isInEvent) {
      // An event's type may come after its data, which takes the rows away from those who listen.
      // It needs no id after the event with the columns, and with one it could pass for a version.
      out.writeRaw("event: discard\n\n");
    }
    out.writeRaw(failure(error) + endOfEvent(position));
  }

  /** A subscription ends only with an error. */
  @Override
  public void commandComplete(String tag) {}

  @Override
  public void warning(SqlException warning) {}

  @Override
  public void notice(String text) {}

  @Override
  public void flushIfFull() throws IOException {
    if (json.isFull()) {
      send();
    }
  }

  /** Until the first row, an error can still have its own status. */
  @Override
  public void flush() throws IOException {
    if (hasRows) {
      send();
    }
  }

  private void breakSilence() throws IOException {
    if (System.nanoTime() - sentNanos > SILENCE_NANOS_MAX
        && (hasRows || exchange.hasBegun() || mayAwaitLargeWrite())) {
      endColumns();
      out.writeRaw(": waiting\n");
      send();
    }
  }

  /** Even a first version may then take minutes, and a client that gave up would start over. */
  private boolean mayAwaitLargeWrite() {
    Database database = sessions.database();
    return database.status().ready()
        && StagingTable.allIn(database.catalog()).stream().anyMatch(StagingTable::hidesVersions);
  }

  private void send() throws IOException {
    byte[] part = json.take();
    if (!exchange.hasBegun()) {
      exchange.beLast();
      // Asks a proxy not to hold events back.
      exchange.headers.set("x-accel-buffering", "no");
    }
    if (part.length > 0) {
      exchange.send(HttpResponseStatus.OK, TYPE, part);
      sentNanos = System.nanoTime();
    }
  }
}
