package dev.dunlin.connect.sink;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Changes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.syntax.Literals;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a relation's changes into statements on a table in PostgreSQL. Values go as quoted text,
 * which takes the type of its column there. Unlike prepared statements, those of all three kinds
 * can then share one batch, in their order.
 */
final class TargetTable {
  private static final int BATCH_CHARACTERS = 256 << 10;

  private static final int HELD_CHARACTERS_MAX = 4 << 20;
  private static final int DELETE_PASSES_MAX = 32;

  private enum Kind {
    INSERT,
    ONE_ROW,
    /** A delete that finds no row while another row of the table refers to it. */
    GUARDED_DELETE
  }

  private record Step(String sql, Kind kind) {}

  final String name;
  final String quotedName;

  private final TargetDatabase database;
  private final String schema;
  private final List<Field> fields;
  private final List<String> columns = new ArrayList<>();
  private final List<Integer> indexed;
  private final Optional<List<Integer>> key;
  private final List<Step> batch = new ArrayList<>();
  private long batchCharacters;
  private TargetShape shape = new TargetShape(0, "", Map.of(), List.of(), false);
  private List<RoundingCheck> roundings = List.of();
  private @Nullable Refill refill;

  /** Whether nothing has been deleted since the last insert, so that the table must have a row. */
  private boolean endsWithInsert;

  private boolean isKnownToShowRows;

  /** A delete and an insert of the same row must be written as an update. */
  private Optional<ReferredColumns> referred = Optional.empty();

  /** Guarded deletes that have found no row. They are tried again after the version's updates. */
  private final List<Step> held = new ArrayList<>();

  private long heldCharacters;

  /** Of this delivery, if a delete {@linkplain TargetShape#cascadesBack cascades back}. */
  private @Nullable ChangedRows changedRows;

  private long updatesAndDeletes;
  private boolean deliveryHasDeleted;

  /** Of the version that is being applied. */
  private boolean isInParts;

  private boolean hasDeleted;
  private final DeletedValues deletedValues;

  TargetTable(Connector sink, Relation relation, TargetDatabase database) throws SQLException {
    this.database = database;
    String given = sink.option(Option.DATABASE_TABLE).orElseThrow();
    schema = given.contains(".") ? given.substring(0, given.indexOf('.')) : "public";
    name = given.substring(given.indexOf('.') + 1);
    quotedName = beside(name);
    Relation shown = DroppedColumns.hiddenIn(relation);
    fields = shown.fields();
    deletedValues = new DeletedValues(fields);
    key = shown.key();
    indexed = SinkKeys.of(sink, relation);
    for (Field field : fields) {
      columns.add(database.quoted(field.name()));
    }
  }

  /** The quoted name of a table in the same schema. */
  String beside(String table) throws SQLException {
    return database.quoted(schema) + "." + database.quoted(table);
  }

  /**
   * Call before each delivery. It gives the {@linkplain TableBookmark#stream stream} of a layout,
   * which is another once the table was emptied or rewritten, or a column replaced.
   */
  String lock(String layout) throws SQLException {
    shape = TargetShape.lock(quotedName, database);
    List<String> names = fields.stream().map(Field::name).toList();
    referred = ReferredColumns.of(shape, names, key);
    changedRows = shape.cascadesBack() ? ChangedRows.in(database, quotedName) : null;
    updatesAndDeletes = 0;
    deliveryHasDeleted = false;
    isInParts = false;
    hasDeleted = false;
    deletedValues.clear();
    roundings = fields.stream().map(field -> new RoundingCheck(field, shape.of(field))).toList();
    return TableBookmark.stream(
        layout + " " + Long.toHexString(Hashing.word(shape.storage())) + " " + shape.oid(),
        numbers());
  }

  /** All the relation's rows follow, and replace those that the table has. */
  void beginSnapshot() throws SQLException {
    if (!database.hasRows(quotedName) && !Refill.suitsEmptyTable(database, quotedName)) {
      return;
    }
    boolean hasOwnColumns = shape.columns().size() > columns.size();
    if (!Refill.emptiesInstead(database, quotedName, hasOwnColumns)) {
      refill = new Refill(database, quotedName, columns, shape.cascadesBack(), hasOwnColumns);
    }
  }

  /** Ends a delivery. {@code last} is the bookmark of the one before. */
  void finish(TableBookmark last) throws SQLException {
    flush();
    if (refill != null) {
      applyRefill(refill, last);
      refill = null;
    } else if (deliveryHasDeleted
        && changedRows != null
        && !changedRows.areAtMost(updatesAndDeletes)) {
      throw new SQLException("A delete has cascaded back to the table, which is filled again.");
    }
    if (endsWithInsert && !isKnownToShowRows) {
      checkShowsRows();
      isKnownToShowRows = true;
    }
  }

  /**
   * A view's trigger may put rows where the view does not look. The sink could then neither change
   * them nor see their loss, and each refill would insert them all again.
   */
  private void checkShowsRows() throws SQLException {
    if (database.isView(quotedName) && !database.hasRows(quotedName)) {
      throw new SQLException(
          "The view does not show the rows that are inserted into it. Have it read them.");
    }
  }

  private void applyRefill(Refill filled, TableBookmark last) throws SQLException {
    // Another table numbers its columns anew.
    List<Integer> written =
        last.table().equals(Long.toString(shape.oid())) ? last.columns() : List.of();
    List<Integer> numbers = numbers();
    List<Integer> known =
        all().stream().filter(c -> written.isEmpty() || written.contains(numbers.get(c))).toList();
    List<Integer> identity = key.filter(known::containsAll).orElse(known);
    filled.apply(
        identity.stream().map(columns::get).toList(),
        referred.map(by -> by.expression(columns)).orElse("NULL"));
    // A column that the relation has lost must not keep its old values.
    for (Map.Entry<String, TargetShape.Column> column : shape.columns().entrySet()) {
      int number = column.getValue().number();
      if (written.contains(number) && !numbers.contains(number)) {
        database.run(
            "UPDATE %s SET %s = DEFAULT".formatted(quotedName, database.quoted(column.getKey())));
      }
    }
  }

  /**
   * Types have no lengths, and a view's key may be NULL, so that a replace of the view still fits.
   */
  void create() throws SQLException {
    String definitions =
        list(
            all(), c -> columns.get(c) + " " + PgType.of(fields.get(c).type()).catalogName(), ", ");
    try (Statement statement = database.connection().createStatement()) {
      statement.execute("CREATE TABLE %s (%s)".formatted(quotedName, definitions));
      // A table that a publication includes needs one for updates and deletes.
      statement.execute("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(quotedName));
      for (List<Integer> places :
          Stream.concat(key.stream(), Stream.of(indexed)).distinct().toList()) {
        if (!places.isEmpty()) {
          statement.execute(
              "CREATE %s INDEX ON %s (%s)"
                  .formatted(
                      key.equals(Optional.of(places)) ? "UNIQUE" : "",
                      quotedName,
                      list(places, columns::get, ", ")));
        }
      }
    }
  }

  /**
   * A version's inserts come last, since the table may have a unique constraint which a new row
   * shares with one that goes. Those of a version in several parts wait in {@code inserts}.
   */
  void apply(Changes changes, Spool inserts) throws SQLException {
    Batch rows = changes.rows();
    isInParts |= !changes.complete();
    UpdatePairs pairs = referred.map(by -> UpdatePairs.in(changes, by)).orElse(UpdatePairs.NONE);
    int[] isInsert = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      switch (changes.ops().get(row)) {
        case INSERT -> isInsert[row] = pairs.isSuccessor(row) ? 0 : 1;
        case REPLACE -> update(rows, row, row);
        case DELETE, EXPIRE -> {
          if (!pairs.byDeleted().containsKey(row)) {
            delete(rows, row);
          }
        }
        case ERROR, CLEAR ->
            throw new SQLException(
                "A row of the view is in error. A SELECT from the view gives the cause.");
      }
    }
    for (Map.Entry<Integer, Integer> pair : pairs.byDeleted().entrySet()) {
      update(rows, pair.getKey(), pair.getValue());
    }
    Batch added = new Buckets(isInsert, 2).take(rows, 1);
    if (!changes.complete()) {
      inserts.add(added);
      return;
    }
    retryHeldDeletes();
    while (inserts.hasNext()) {
      insert(inserts.next());
    }
    insert(added);
    isInParts = false;
    hasDeleted = false;
    deletedValues.clear();
  }

  private void delete(Batch rows, int row) throws SQLException {
    hasDeleted = true;
    deliveryHasDeleted = true;
    endsWithInsert = false;
    if (isInParts) {
      referred.ifPresent(by -> deletedValues.add(rows, row, by));
    }
    String guard = hasNoOwnReferrer();
    add(
        new Step(
            "DELETE FROM %s WHERE %s%s".formatted(destination(), finding(rows, row), guard),
            guard.isEmpty() ? Kind.ONE_ROW : Kind.GUARDED_DELETE));
  }

  /** Each pass frees the parents of the rows that it deletes. A refill decides on what is left. */
  private void retryHeldDeletes() throws SQLException {
    if (hasDeleted && !hasNoOwnReferrer().isEmpty()) {
      flush();
    }
    for (int pass = 1; !held.isEmpty(); pass++) {
      List<Step> again = List.copyOf(held).reversed();
      held.clear();
      heldCharacters = 0;
      for (Step step : again) {
        add(step);
      }
      flush();
      if (held.size() == again.size() || (pass == DELETE_PASSES_MAX && !held.isEmpty())) {
        throw cannotDelete();
      }
    }
  }

  private static SQLException cannotDelete() {
    return new SQLException(
        "A row to delete is missing, or others refer to it, so the table is filled again.");
  }

  /**
   * More of a delete's condition. A cascade within the table would change rows that the relation
   * still has.
   */
  private String hasNoOwnReferrer() throws SQLException {
    StringBuilder condition = new StringBuilder();
    for (TargetShape.Cascade cascade : shape.cascades()) {
      if (refill == null && !cascade.own().isEmpty()) {
        condition.append(
            " AND NOT EXISTS (SELECT FROM %s r WHERE %s = %s AND %s IS DISTINCT FROM %3$s)"
                .formatted(
                    quotedName,
                    rowOf("r", cascade.own()),
                    rowOf(quotedName, cascade.referred()),
                    rowOf("r", cascade.referred())));
      }
    }
    return condition.toString();
  }

  private String rowOf(String table, List<String> names) throws SQLException {
    StringJoiner row = new StringJoiner(", ", "(", ")");
    for (String column : names) {
      row.add(table + "." + database.quoted(column));
    }
    return row.toString();
  }

  private void update(Batch rows, int old, int now) throws SQLException {
    String cells = list(all(), c -> columns.get(c) + " = " + literal(rows, now, c), ", ");
    add(
        new Step(
            "UPDATE %s SET %s WHERE %s".formatted(destination(), cells, finding(rows, old)),
            Kind.ONE_ROW));
  }

  private String destination() {
    return refill == null ? quotedName : Refill.SNAPSHOT;
  }

  private List<Integer> numbers() {
    return fields.stream().map(field -> shape.of(field).number()).toList();
  }

  private void flush() throws SQLException {
    for (RoundingCheck rounding : roundings) {
      rounding.run(database);
    }
    try (Statement statement = database.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      for (Step step : batch) {
        statement.addBatch(step.sql());
      }
      int[] counts = statement.executeBatch();
      for (int at = 0; at < counts.length; at++) {
        noteResult(batch.get(at), counts[at]);
      }
    } catch (BatchUpdateException failure) {
      // Its own message has the whole statement.
      throw Objects.requireNonNullElse(failure.getNextException(), failure);
    }
    batch.clear();
    batchCharacters = 0;
  }

  private void noteResult(Step step, int rows) throws SQLException {
    if (rows == 0 && step.kind() == Kind.GUARDED_DELETE) {
      held.add(step);
      heldCharacters += step.sql().length();
      if (heldCharacters > HELD_CHARACTERS_MAX) {
        throw cannotDelete();
      }
    } else if (rows == 0) {
      throw new SQLException(
          "The table lacks a row that the sink has written, and is filled again.");
    } else if (step.kind() != Kind.INSERT) {
      if (rows > 1) {
        throw new SQLException("The table has several rows for one key, and is filled again.");
      }
      updatesAndDeletes++;
    }
  }

  private void insert(Batch rows) throws SQLException {
    endsWithInsert |= !rows.isEmpty();
    // Pairs are found only within a part.
    if (hasDeleted
        && isInParts
        && refill == null
        && referred.filter(by -> deletedValues.mayComeBackIn(rows, by)).isPresent()) {
      throw new SQLException(
          "A delete could cascade from a row that comes back, so the table is filled again.");
    }
    String start =
        "INSERT INTO %s (%s) VALUES ".formatted(destination(), String.join(", ", columns));
    StringJoiner values = new StringJoiner(", ");
    for (int row = 0; row < rows.size(); row++) {
      int at = row;
      values.add("(" + list(all(), c -> literal(rows, at, c), ", ") + ")");
      if (values.length() > BATCH_CHARACTERS || row == rows.size() - 1) {
        add(new Step(start + values, Kind.INSERT));
        values = new StringJoiner(", ");
      }
    }
  }

  private void add(Step step) throws SQLException {
    batch.add(step);
    batchCharacters += step.sql().length();
    if (batchCharacters > BATCH_CHARACTERS) {
      flush();
    }
  }

  /**
   * The condition for one row. With no key, it picks one of those that are equal in every column.
   */
  private String finding(Batch rows, int row) {
    String equal =
        "true" + list(key.orElseGet(this::all), c -> " AND " + equality(rows, row, c), "");
    return key.isPresent()
        ? equal
        : "%s AND (tableoid, ctid) = (SELECT tableoid, ctid FROM %s WHERE %1$s LIMIT 1)"
            .formatted(equal, destination());
  }

  private String equality(Batch rows, int row, int column) {
    if (rows.column(column).cell(row) == null) {
      return columns.get(column) + " IS NULL";
    }
    Type type = fields.get(column).type();
    String name = columns.get(column);
    String value = literal(rows, row, column);
    // 1.0 equals 1.00, and json has no equality. The CASE gives the value its column's type there.
    String sameText =
        "%s::text = (CASE WHEN false THEN %1$s ELSE %s END)::text".formatted(name, value);
    if (RoundingCheck.isText(type) && Conversions.isCanonical(type)) {
      // The column there may ignore case, by its type or its collation. A CASE drops a modifier.
      TargetShape.Column there = shape.of(fields.get(column));
      return there.typeModifier() < 0
          ? "%s = %s AND %s COLLATE \"C\"".formatted(name, value, sameText)
          : "%s = %s AND %1$s::text COLLATE \"C\" = %2$s::%s::text"
              .formatted(name, value, there.type());
    }
    if (key.isPresent() || (Conversions.isCanonical(type) && !type.isJson())) {
      return type.equals(Type.JSON) ? sameText : name + " = " + value;
    }
    return type.isJson() ? sameText : name + " = " + value + " AND " + sameText;
  }

  private String literal(Batch rows, int row, int column) {
    Object cell = rows.column(column).cell(row);
    if (cell == null) {
      return "NULL";
    }
    String text = TextFormat.format(fields.get(column).type(), cell);
    roundings.get(column).add(text);
    return Literals.quote(text);
  }

  private List<Integer> all() {
    return IntStream.range(0, fields.size()).boxed().toList();
  }

  private static String list(
      List<Integer> places, Function<Integer, String> item, String separator) {
    return places.stream().map(item).collect(Collectors.joining(separator));
  }
}
