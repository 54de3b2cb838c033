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
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
 *
 * <p>A user's trigger may change what is written, or write more. So in a table with triggers each
 * written row is read back, and the table must count no other writes. Otherwise the delivery fails,
 * and the next is a {@link Refill}, which compares all rows.
 */
final class TargetTable {
  private static final int BATCH_CHARACTERS = 256 << 10;

  /** In place of a step's count of rows: it is a query, which must find a row. */
  private static final int READ_BACK = 0;

  private record Step(String sql, int rows) {}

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
  private TargetShape shape = new TargetShape(0, "", Map.of(), false, false, false, 0, null);
  private List<RoundingCheck> roundings = List.of();
  private @Nullable Refill refill;

  private boolean isSnapshot;

  /** The rows that this delivery has inserted, less those that it has deleted. */
  private long rowsGained;

  private long rowsWritten;

  TargetTable(Connector sink, Relation relation, TargetDatabase database) throws SQLException {
    this.database = database;
    String given = sink.option(Option.DATABASE_TABLE).orElseThrow();
    schema = given.contains(".") ? given.substring(0, given.indexOf('.')) : "public";
    name = given.substring(given.indexOf('.') + 1);
    quotedName = beside(name);
    Relation shown = DroppedColumns.hiddenIn(relation);
    fields = shown.fields();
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
    isSnapshot = false;
    rowsGained = 0;
    rowsWritten = 0;
    roundings = fields.stream().map(field -> new RoundingCheck(field, shape.of(field))).toList();
    return TableBookmark.stream(
        layout + " " + Long.toHexString(Hashing.word(shape.storage())) + " " + shape.oid(),
        numbers());
  }

  /**
   * All the relation's rows follow, and replace those that the table has. An empty table takes them
   * directly, unless it refers to itself or the last try has failed: a refill is one statement, so
   * constraints hold it to no order of rows.
   */
  void beginSnapshot(TableBookmark last) throws SQLException {
    isSnapshot = true;
    boolean hasRows = database.hasRows(quotedName);
    boolean isRefill =
        Refill.isAllowed(database)
            ? hasRows || shape.refersToItself() || last.isOutdated()
            : hasRows && !mayInsertAgain(quotedName);
    if (isRefill) {
      refill = new Refill(database, quotedName, columns);
    } else if (hasRows) {
      rowsWritten =
          Long.parseLong(
              database
                  .run(
                      "WITH gone AS (DELETE FROM %s RETURNING 1) SELECT count(*) FROM gone"
                          .formatted(quotedName))
                  .orElseThrow());
    }
  }

  /**
   * Whether the rows of this FROM clause can be deleted and inserted again with no loss: no trigger
   * takes them for gone, and they have no value in a column that the relation lacks.
   */
  private boolean mayInsertAgain(String rows) throws SQLException {
    List<String> own = new ArrayList<>();
    for (String column : shape.columns().keySet()) {
      own.add(database.quoted(column));
    }
    own.removeAll(columns);
    return !shape.seesDeletes()
        && !database.hasRows(
            "(SELECT %s FROM %s) own WHERE NOT ROW(%1$s) IS NULL"
                .formatted(String.join(", ", own), rows));
  }

  /** Ends a delivery. {@code last} is the bookmark of the one before. */
  void finish(TableBookmark last) throws SQLException {
    flush();
    if (refill != null) {
      applyRefill(refill, last);
    }
    if (shape.hasTriggers()) {
      checkTriggersWrites();
    }
    refill = null;
    // The sink could never change rows that it cannot see, and each snapshot would add them again.
    if (isSnapshot
        && database
            .run("SELECT 1 FROM %s HAVING count(*) = ?".formatted(quotedName), rowsGained)
            .isEmpty()) {
      throw Refill.incomplete();
    }
  }

  private void checkTriggersWrites() throws SQLException {
    database.run("SET CONSTRAINTS ALL IMMEDIATE");
    if (refill != null) {
      refill.checkIsEqual();
    } else if (TargetShape.read(quotedName, database).rowsWritten()
        > shape.rowsWritten() + rowsWritten) {
      throw new SQLException(
          "A trigger has written to the table, so it is filled again. To set a column of the table's own, use a BEFORE trigger.");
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
    filled.apply(identity.stream().map(columns::get).toList(), this::mayInsertAgain);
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
    int[] isInsert = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      switch (changes.ops().get(row)) {
        case INSERT -> isInsert[row] = 1;
        case REPLACE -> update(rows, row);
        case DELETE, EXPIRE -> delete(rows, row);
        // These two stand alone, and the table lacks their rows.
        case ERROR -> checkMayLeaveOut();
        case CLEAR -> {}
      }
    }
    Batch added = new Buckets(isInsert, 2).take(rows, 1);
    if (!changes.complete()) {
      inserts.add(added);
      return;
    }
    while (inserts.hasNext()) {
      insert(inserts.next());
    }
    insert(added);
  }

  /** A row in error is expected back, so its delete must not take anything else with it. */
  private void checkMayLeaveOut() throws SQLException {
    if (shape.seesDeletes() || shape.columns().size() > fields.size()) {
      throw new SQLException(
          "A row of the view is in error, and the table has triggers or columns of its own, so the row cannot be left out. A SELECT from the view gives the cause.");
    }
  }

  private void delete(Batch rows, int row) throws SQLException {
    rowsGained--;
    add("DELETE FROM %s WHERE %s".formatted(destination(), finding(rows, row)), 1);
  }

  private void update(Batch rows, int row) throws SQLException {
    String cells = list(all(), c -> columns.get(c) + " = " + literal(rows, row, c), ", ");
    add("UPDATE %s SET %s WHERE %s".formatted(destination(), cells, finding(rows, row)), 1);
    readBack(rows, row, row + 1);
  }

  /** Texts are compared, since some types there have no equality. */
  private void readBack(Batch rows, int from, int to) throws SQLException {
    for (int at = from; at < to && shape.hasTriggers() && refill == null; at++) {
      int row = at;
      String sent =
          list(all(), c -> literal(rows, row, c) + "::" + shape.of(fields.get(c)).type(), ", ");
      add(
          "SELECT FROM %s WHERE %s AND ROW(%s)::text COLLATE \"C\" = ROW(%s)::text"
              .formatted(quotedName, finding(rows, row), String.join(", ", columns), sent),
          READ_BACK);
    }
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
      statement.execute(batch.stream().map(Step::sql).collect(Collectors.joining(";")));
      for (Step step : batch) {
        if (step.rows() == READ_BACK) {
          if (!statement.getResultSet().next()) {
            throw new SQLException(
                "A trigger has changed the values of a row that the sink wrote.");
          }
        } else if (statement.getUpdateCount() != step.rows()) {
          throw new SQLException(
              "A write has changed %d rows and not %d, so the table is filled again."
                  .formatted(statement.getUpdateCount(), step.rows()));
        }
        rowsWritten += step.rows();
        statement.getMoreResults();
      }
    }
    batch.clear();
    batchCharacters = 0;
  }

  private void insert(Batch rows) throws SQLException {
    rowsGained += rows.size();
    String start =
        "INSERT INTO %s (%s) VALUES ".formatted(destination(), String.join(", ", columns));
    StringJoiner values = new StringJoiner(", ");
    for (int row = 0, first = 0; row < rows.size(); row++) {
      int at = row;
      values.add("(" + list(all(), c -> literal(rows, at, c), ", ") + ")");
      if (values.length() > BATCH_CHARACTERS || row == rows.size() - 1) {
        add(start + values, row + 1 - first);
        readBack(rows, first, row + 1);
        values = new StringJoiner(", ");
        first = row + 1;
      }
    }
  }

  private void add(String sql, int rows) throws SQLException {
    batch.add(new Step(sql, rows));
    batchCharacters += sql.length();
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
