package dev.dunlin.serve.postgres;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.rows.wire.Message;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.rows.wire.Utf8;
import dev.dunlin.rows.wire.WireValues;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.FailedRepeat;
import dev.dunlin.serve.session.Portal;
import dev.dunlin.serve.session.Prepared;
import dev.dunlin.serve.session.Session;
import dev.dunlin.sql.ParsedStatement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The messages of the extended query protocol, which name prepared statements and portals. */
final class ExtendedQuery {
  private final Session session;
  private final Backend backend;

  /** Whether the unnamed statement has been neither described nor bound since it was parsed. */
  private boolean isUnnamedNew;

  /** A portal whose description has been asked for, and waits in case it is executed next. */
  private @Nullable Portal toDescribe;

  ExtendedQuery(Session session, Backend backend) {
    this.session = session;
    this.backend = backend;
  }

  void parse(Message message, ClientMemory.Share memory) {
    String name = message.readString();
    String text = message.readString();
    List<Integer> oids = new ArrayList<>();
    for (int left = message.readShort(); left > 0; left--) {
      oids.add(message.readInt());
    }
    message.end();
    List<Type> declared = oids.stream().map(PgType::declared).toList();
    if (!name.isEmpty()) {
      session.saveHeld();
    }
    session.statements().makeRoomFor(name);
    List<Command> commands = Command.parse(text, memory);
    if (commands.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    Command command = commands.isEmpty() ? new Command.Empty() : commands.getFirst();
    if (command instanceof Command.Parsed(ParsedStatement parsed)) {
      command = new Command.Parsed(parsed.withArrays(PgType.elementsByPlace(oids)));
    }
    Prepared prepared = command.prepare(session, declared).declaredAs(oids);
    session.statements().put(name, prepared, prepared.heapBytes());
    isUnnamedNew |= name.isEmpty();
    backend.signal(Backend.Signal.PARSE_COMPLETE);
  }

  void bind(Message message) {
    String portalName = message.readString();
    String statementName = message.readString();
    Prepared prepared = session.statements().get(statementName);

    List<Expr.Literal> values = readParameters(message, prepared);
    Formats formats = Formats.read(message);
    message.end();
    session.portals().makeRoomFor(portalName);
    Command command = prepared.command();
    long valueBytes = Prepared.bytesOf(values);
    Supplier<Portal> binding = () -> command.bind(session, values, formats);
    Portal portal = binding.get();
    // A client that gives a format for each column has learned of the columns in some other way.
    boolean isUntold = statementName.isEmpty() && isUnnamedNew && formats.codes().size() <= 1;
    isUnnamedNew &= !statementName.isEmpty();
    if (!isUntold) {
      prepared.checkStillDescribes(portal);
    }
    portal.fields().ifPresent(fields -> formats.checkCount(fields.size(), "columns"));
    Portal kept = portalName.isEmpty() ? portal : portal.boundAgainBy(binding);
    if (isUntold) {
      kept.markUntold();
    }
    // A portal with a name may outlive its statement.
    session
        .portals()
        .put(
            portalName,
            kept,
            portalName.isEmpty() ? valueBytes : prepared.heapBytes() + valueBytes);
    backend.signal(Backend.Signal.BIND_COMPLETE);
  }

  void describe(Message message) {
    boolean statement = namesStatement(message);
    String name = message.readString();
    message.end();
    if (statement) {
      Prepared prepared = session.statements().get(name);
      Optional<List<Field>> fields = prepared.fields().get();
      isUnnamedNew &= !name.isEmpty();
      backend.parameterDescription(prepared.oids());
      describeRows(fields, prepared.formats());
    } else {
      toDescribe = session.portals().get(name);
      if (!toDescribe.isUntold() || toDescribe.fields().isEmpty()) {
        sendDescription();
      }
    }
  }

  /** Sends the description that has waited, if there is one. It must precede any other answer. */
  void sendDescription() {
    if (toDescribe != null) {
      describeRows(toDescribe.describe(), toDescribe.formats());
      toDescribe = null;
    }
  }

  void execute(Message message) throws IOException {
    Portal portal;
    int countMax;
    try {
      portal = session.portals().get(message.readString());
      countMax = message.readInt();
      message.end();
      session.setIsLastUnknown();
      if (portal.equals(toDescribe)) {
        // A definition may overtake the statement, which then runs with the new columns.
        portal.start();
      }
    } finally {
      sendDescription();
    }
    portal.execute(countMax > 0 ? OptionalLong.of(countMax) : OptionalLong.empty());
  }

  void close(Message message) {
    boolean statement = namesStatement(message);
    String name = message.readString();
    message.end();
    session.saveHeld();
    (statement ? session.statements() : session.portals()).remove(name);
    backend.signal(Backend.Signal.CLOSE_COMPLETE);
  }

  private void describeRows(Optional<List<Field>> fields, Formats formats) {
    fields.ifPresentOrElse(
        present -> backend.rowDescription(present, formats),
        () -> backend.signal(Backend.Signal.NO_DATA));
  }

  private static boolean namesStatement(Message message) {
    char kind = message.readChar();
    if (kind != 'S' && kind != 'P') {
      throw Message.violation("invalid message subtype " + (int) kind);
    }
    return kind == 'S';
  }

  private List<Expr.Literal> readParameters(Message message, Prepared prepared) {
    List<Type> types = prepared.parameters();
    Formats formats = Formats.read(message);
    int count = message.readShort();
    formats.checkCount(count, "parameters");
    if (count != types.size()) {
      throw Message.violation(
          "bind message supplies %d parameters, but the prepared statement requires %d"
              .formatted(count, types.size()));
    }
    List<Expr.Literal> values = new ArrayList<>(count);
    for (int place = 0; place < count; place++) {
      Type type = types.get(place);
      byte[] value = message.readValue();
      try {
        if (value != null && !formats.isBinary(place) && prepared.eventTimes().containsKey(place)) {
          prepared.checkText(place, Utf8.decode(value, 0, value.length));
        }
        Object cell =
            value == null
                ? null
                : WireValues.parse(
                    prepared.oids().get(place),
                    type,
                    value,
                    formats.isBinary(place),
                    session.zone());
        values.add(new Expr.Literal(type, cell));
      } catch (SqlException error) {
        throw FailedRepeat.ofParameter(
            error.withContext("parameter $" + (place + 1)), session, prepared.command());
      }
    }
    return values;
  }
}
