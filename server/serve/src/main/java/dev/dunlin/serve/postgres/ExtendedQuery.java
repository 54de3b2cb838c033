package dev.dunlin.serve.postgres;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.Portal;
import dev.dunlin.serve.session.Prepared;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.wire.Backend;
import dev.dunlin.serve.wire.Formats;
import dev.dunlin.serve.wire.Message;
import dev.dunlin.serve.wire.PgType;
import dev.dunlin.serve.wire.WireValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** The messages of the extended query protocol, which name prepared statements and portals. */
final class ExtendedQuery {
  private final Session session;
  private final Backend backend;

  ExtendedQuery(Session session, Backend backend) {
    this.session = session;
    this.backend = backend;
  }

  void parse(Message message) {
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
    List<Command> commands = Command.parse(text);
    if (commands.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    Command command = commands.isEmpty() ? new Command.Empty() : commands.getFirst();
    Prepared prepared = command.prepare(session, declared).declaredAs(oids);
    session.statements().put(name, prepared, prepared.heapBytes());
    backend.signal(Backend.Signal.PARSE_COMPLETE);
  }

  void bind(Message message) {
    String portalName = message.readString();
    Prepared prepared = session.statements().get(message.readString());
    List<Expr.Literal> values = readParameters(message, prepared);
    Formats formats = Formats.read(message);
    message.end();
    session.portals().makeRoomFor(portalName);
    Supplier<Portal> binding = () -> prepared.command().bind(session, values, formats);
    Portal portal = binding.get();
    prepared.checkStillDescribes(portal);
    portal.fields().ifPresent(fields -> formats.checkCount(fields.size(), "columns"));
    // A portal with a name may outlive its statement.
    session
        .portals()
        .put(
            portalName,
            portalName.isEmpty() ? portal : portal.boundAgainBy(binding),
            portalName.isEmpty()
                ? Prepared.bytesOf(values)
                : prepared.heapBytes() + Prepared.bytesOf(values));
    backend.signal(Backend.Signal.BIND_COMPLETE);
  }

  void describe(Message message) {
    boolean statement = namesStatement(message);
    String name = message.readString();
    message.end();
    if (statement) {
      Prepared prepared = session.statements().get(name);
      Optional<List<Field>> fields = prepared.fields().get();
      backend.parameterDescription(prepared.oids());
      describeRows(fields, prepared.formats());
    } else {
      Portal portal = session.portals().get(name);
      describeRows(portal.fields(), portal.formats());
    }
  }

  void execute(Message message) throws IOException {
    Portal portal = session.portals().get(message.readString());
    int countMax = message.readInt();
    message.end();
    session.setIsLastUnknown();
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
        throw error.withContext("parameter $" + (place + 1));
      }
    }
    return values;
  }
}
