package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.value.Lengths;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A prepared statement. It is bound afresh for each run, so it follows changes to the catalog.
 *
 * @param oids its parameters' types as the client knows them
 * @param elements the element types of the lists that are held as TEXT, by their places
 * @param fields its columns, which for a FETCH are those of the cursor that has the name now
 */
public record Prepared(
    Command command,
    List<Type> parameters,
    List<Integer> oids,
    Map<Integer, Type> elements,
    Map<Integer, LocalEventTime> eventTimes,
    Supplier<Optional<List<Field>>> fields,
    Formats formats) {
  static final String UNDEFINED = "26000";

  /** A parameter or a column, with its type and name. */
  private static final long PLACE_BYTES = 100;

  Prepared(
      Command command,
      List<Type> parameters,
      Supplier<Optional<List<Field>>> fields,
      Formats formats) {
    this(
        command,
        parameters,
        parameters.stream().map(PgType::oidOf).toList(),
        Map.of(),
        Map.of(),
        fields,
        formats);
  }

  /** An array is held as its text, but a client must be told its real type to send a list. */
  Prepared withArraysOf(Binder.Description description) {
    List<Integer> known = new ArrayList<>(oids);
    // The integers by which the catalog is searched are OIDs.
    boolean isOfCatalog = description.statement() instanceof Statement.Inspect;
    description
        .arrays()
        .forEach((place, element) ->
            known.set(
                place,
                (isOfCatalog && element.equals(Type.INTEGER) ? PgType.OID : PgType.of(element))
                    .arrayOid()));
    return new Prepared(
        command,
        parameters,
        known,
        description.arrays(),
        description.eventTimes(),
        fields,
        formats);
  }

  /** A client expects to hear the types that it declared, even those that we hold as others. */
  public Prepared declaredAs(List<Integer> declared) {
    List<Integer> known = new ArrayList<>(oids);
    for (int place = 0; place < declared.size(); place++) {
      if (!PgType.declared(declared.get(place)).equals(Type.UNKNOWN)) {
        known.set(place, declared.get(place));
      }
    }
    return new Prepared(command, parameters, known, elements, eventTimes, fields, formats);
  }

  /** Throws if a parameter's text has an offset that its column cannot do without. */
  public void checkText(int place, String text) {
    Optional.ofNullable(eventTimes.get(place)).ifPresent(time -> time.checkText(text));
  }

  /** About how much memory it holds. */
  public long heapBytes() {
    int columns = fields.get().map(List::size).orElse(0);
    return command.heapBytes() + PLACE_BYTES * (1 + parameters.size() + columns);
  }

  /** About how much memory a portal's values hold. */
  public static long bytesOf(List<Expr.Literal> values) {
    return 2 * values.stream().mapToLong(value -> Lengths.of(value.cell())).sum();
  }

  /** A client decodes rows by the description that it was given once. */
  public void checkStillDescribes(Portal portal) {
    if (portal.hasFormerColumns() && !describes(fields.get(), portal.fields())) {
      // To prepare it again would not help, since it is described before its version is known.
      throw new SqlException(
              SqlState.VERSION_TOO_OLD,
              "the view had other columns at that version than this statement was described with")
          .withDetail(
              "To get the versions up to the replace, write the version after AFTER in place of the parameter.");
    }
    checkSameTypes(fields.get(), portal.fields());
  }

  static boolean mustBePreparedAgain(SqlException error) {
    return error.getMessage().equals(Backend.RESULT_TYPE_CHANGED)
        || error.state().equals(UNDEFINED);
  }

  static void checkSameTypes(Optional<List<Field>> described, Optional<List<Field>> given) {
    if (!describes(described, given)) {
      throw new SqlException(SqlState.NOT_SUPPORTED, Backend.RESULT_TYPE_CHANGED);
    }
  }

  private static boolean describes(Optional<List<Field>> described, Optional<List<Field>> given) {
    if (described.equals(given)) {
      return true;
    }
    List<Field> was = described.orElse(List.of());
    List<Field> now = given.orElse(List.of());
    return was.size() == now.size()
        && IntStream.range(0, was.size()).allMatch(c -> describes(was.get(c), now.get(c)));
  }

  /** Runs it for the statement EXECUTE. */
  Result execute(Session session, Statement.Execute execute) throws IOException {
    if (execute.arguments().size() != parameters.size()) {
      throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "wrong number of parameters for prepared statement \"" + execute.name() + "\"")
          .withDetail(
              "Expected %d parameters but got %d."
                  .formatted(parameters.size(), execute.arguments().size()));
    }
    for (int place : eventTimes.keySet()) {
      if (execute.arguments().get(place) instanceof Expr.Literal(Type _, String text)) {
        checkText(place, text);
      }
    }
    List<Expr.Literal> values =
        IntStream.range(0, parameters.size())
            .mapToObj(place ->
                (Expr.Literal)
                    SessionZone.within(
                        zoneOf(place, session),
                        () -> Casts.assign(execute.arguments().get(place), parameters.get(place))))
            .toList();
    Portal portal = command.bind(session, values, Formats.TEXT);
    checkStillDescribes(portal);
    return portal.result();
  }

  private ZoneId zoneOf(int place, Session session) {
    LocalEventTime time = eventTimes.get(place);
    return time == null ? session.zone() : time.zoneFor(session.zone());
  }

  /**
   * A driver rounds to the scale that it was told, if it was told one. Precisions are inferred, and
   * may differ.
   */
  private static boolean describes(Field was, Field now) {
    return was.name().equals(now.name())
        && PgType.oidOf(was.type()) == PgType.oidOf(now.type())
        && (was.type().precision() == Type.ANY || was.type().scale() == now.type().scale());
  }
}
