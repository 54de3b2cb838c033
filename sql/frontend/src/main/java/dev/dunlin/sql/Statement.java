package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.inspect.SystemCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** A checked statement, ready to run. */
public sealed interface Statement {
  /**
   * The columns of the rows that it returns, if it returns rows and the binder knows them. It does
   * not for {@link Show} and {@link Fetch}, which depend on the session.
   */
  default Optional<List<Field>> fields() {
    return Optional.empty();
  }

  /** CREATE or DROP. Whether the name is taken, or missing, is checked when it is applied. */
  record Define(Definition definition) implements Statement {}

  /**
   * CREATE TABLE AS.
   *
   * @param addsKey whether it stands for ADD PRIMARY KEY, and takes the place of the table that it
   *     reads
   */
  record CreateAs(Definition.Create create, Query rows, boolean addsKey) implements Statement {}

  /** A statement whose rows a COPY or a cursor can carry. */
  sealed interface Source extends Statement {}

  /** SELECT, VALUES or TABLE. The query may read no relation at all. */
  record Select(Query query) implements Source {
    @Override
    public Optional<List<Field>> fields() {
      return Optional.of(query.fields());
    }
  }

  /** A SELECT of PostgreSQL's catalog, which the node answers by itself. */
  record Inspect(List<SystemCatalog.Column> columns, Supplier<Batch> rows) implements Source {
    @Override
    public Optional<List<Field>> fields() {
      return Optional.of(
          columns.stream()
              .map(column -> new Field(column.name(), column.sort().outside(), true))
              .toList());
    }
  }

  /**
   * SUBSCRIBE. {@code snapshot} is false with AFTER, and with WITHOUT SNAPSHOT.
   *
   * @param showsCause whether the column {@link #CAUSE} follows {@code _op}. It is off by default
   *     because programs read the columns by position. Turn it on to tell expiry from corrections:
   *     see journal/cause-of-changes.md
   * @param where over the columns that have not been dropped, however wide they may get
   * @param snapshotWhere the same for their present types, which lets a read use their indexes
   * @param names the relation's, after those that would hide it on the search path
   */
  record Subscribe(
      Relation relation,
      OptionalLong after,
      boolean snapshot,
      boolean showsCause,
      Expr where,
      Expr snapshotWhere,
      List<String> names)
      implements Source {
    public static final String CAUSE = "_cause";

    public Subscribe(Relation relation, OptionalLong after, boolean snapshot, boolean showsCause) {
      this(relation, after, snapshot, showsCause, Ops.TRUE, Ops.TRUE, List.of(relation.name()));
    }

    /**
     * Whether a change alone tells if its row met a condition before. A replace keeps only the key.
     */
    public static boolean isResumable(Relation shown, Expr where) {
      return shown.key().stream().allMatch(key -> where.inputs().stream().allMatch(key::contains));
    }

    @Override
    public Optional<List<Field>> fields() {
      List<Field> fields = new ArrayList<>();
      fields.add(new Field("_version", Type.BIGINT, false));
      fields.add(new Field("_query_version", Type.INTEGER, false));
      fields.add(new Field("_op", Type.TEXT, false));
      if (showsCause) {
        fields.add(new Field(CAUSE, Type.TEXT, true));
      }
      // A progress row has no values.
      for (Field field : DroppedColumns.hiddenIn(relation).fields()) {
        // A later query version may give a wide NUMERIC another scale.
        Type type = field.type().heldAsLong() ? field.type() : field.type().unconstrained();
        fields.add(new Field(field.name(), type, true));
      }
      return Optional.of(fields);
    }
  }

  /** The first word of a {@link Write}. */
  enum Verb {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  /**
   * INSERT, UPDATE or DELETE. Without {@code rows}, {@code mutation} is complete, though it may
   * have no rows. With it, read that query first, and write {@code mutation.withRows(answer)}: the
   * answer has all the table's columns, after the rows' ids if it finds rows of a table with no
   * key. Values have their columns' types, but are not yet checked against NOT NULL.
   */
  record Write(
      Verb verb,
      Relation.Table table,
      Mutation mutation,
      Optional<Query> rows,
      Optional<Returning> returning)
      implements Statement {
    @Override
    public Optional<List<Field>> fields() {
      return returning.map(Returning::fields);
    }
  }

  /** {@code columns} are over the table's columns, followed by the write's version as a BIGINT. */
  record Returning(List<Field> fields, List<Expr> columns) {}

  /**
   * COPY FROM STDIN. {@code columns} are the places in the table of the data's columns. The others
   * take the table's defaults.
   */
  record CopyIn(Relation.Table table, List<Integer> columns, List<CopyOption> options)
      implements Statement {}

  /** COPY TO STDOUT. A table or view is given as a SELECT of it. */
  record CopyOut(Source source, List<CopyOption> options) implements Statement {}

  /**
   * An option of COPY, unchecked, with its name in lower case. The old syntax is given as the new:
   * {@code CSV HEADER} is {@code format [csv]} and {@code header []}, and {@code FORCE QUOTE *} is
   * {@code force_quote [*]}.
   */
  record CopyOption(String name, List<String> values) {}

  /**
   * SET. The name is in lower case, and a list of values is joined by ", ". No value means DEFAULT.
   * SET TIME ZONE sets {@code timezone}, SET NAMES {@code client_encoding}, and SET SCHEMA {@code
   * search_path}.
   */
  record SetSetting(String name, Optional<String> value, boolean local) implements Statement {}

  /** SET TRANSACTION, or with {@code session} SET SESSION CHARACTERISTICS AS TRANSACTION. */
  record SetTransaction(TransactionModes modes, boolean session) implements Statement {}

  /** RESET. No name means ALL. */
  record Reset(Optional<String> name) implements Statement {}

  /**
   * SHOW. The name is in lower case, and none means ALL. SHOW TRANSACTION ISOLATION LEVEL shows
   * {@code transaction_isolation}.
   */
  record Show(Optional<String> name) implements Statement {}

  /** BEGIN, or with {@code start} START TRANSACTION, which has its own command tag. */
  record Begin(TransactionModes modes, boolean start) implements Statement {}

  /** What was asked for, if anything. {@code isolation} is such as "read committed". */
  record TransactionModes(Optional<String> isolation, Optional<Boolean> readOnly) {}

  /** COMMIT or END. */
  record Commit() implements Statement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements Statement {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements Statement {}

  /** RELEASE SAVEPOINT. */
  record Release(String name) implements Statement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackTo(String name) implements Statement {}

  /** DECLARE CURSOR. Cursors only go forward. */
  record Declare(String cursor, Source source, boolean hold) implements Statement {}

  /** FETCH, or with {@code move} MOVE. {@code count} is at least 1, and Long.MAX_VALUE for ALL. */
  record Fetch(String cursor, long count, boolean move) implements Statement {}

  /** CLOSE. No name means ALL. */
  record Close(Optional<String> cursor) implements Statement {}

  /** PREPARE, with the types of its first parameters. */
  record Prepare(String name, List<Type> types, ParsedStatement statement) implements Statement {}

  /** EXECUTE. An argument may be of type UNKNOWN, or of another than its parameter has. */
  record Execute(String name, List<Expr.Literal> arguments) implements Statement {}

  /** DEALLOCATE. No name means ALL. */
  record Deallocate(Optional<String> name) implements Statement {}

  /** Pools send it to clean a session. There is no LISTEN, so it has nothing to do. */
  record NothingToDo(String tag) implements Statement {}

  /** DISCARD. {@code what} is ALL, PLANS, SEQUENCES or TEMP. */
  record Discard(String what) implements Statement {}

  /** {@code EXPLAIN [MATERIALIZED VIEW] name}: how a live view runs. */
  record ExplainView(Relation.View view) implements Statement {
    @Override
    public Optional<List<Field>> fields() {
      return planFields();
    }
  }

  /** EXPLAIN of a SELECT, or of a view that is not created yet. The lines are the whole answer. */
  record ExplainPlan(List<String> lines, Optional<Query> query) implements Statement {
    @Override
    public Optional<List<Field>> fields() {
      return planFields();
    }
  }

  private static Optional<List<Field>> planFields() {
    return Optional.of(List.of(new Field("QUERY PLAN", Type.TEXT, false)));
  }
}
