package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** A table, a materialized view or a plain view. */
public sealed interface Relation {
  /** The id of a relation that is not in the catalog yet. */
  RelationId UNASSIGNED = new RelationId(0);

  RelationId id();

  String name();

  List<Field> fields();

  /** The columns that tell its rows apart, if any do. No columns means at most one row. */
  Optional<List<Integer>> key();

  /** Starts at 1, and labels every output. */
  int queryVersion();

  /**
   * What subscribers know it by: the id of its first query version with these columns and this key.
   */
  default RelationId origin() {
    return id();
  }

  default Kind kind() {
    return switch (this) {
      case Table _ -> Kind.TABLE;
      case View view -> view.text().index().isPresent() ? Kind.INDEX : Kind.MATERIALIZED_VIEW;
      case PlainView view -> SqlFunction.of(view).isPresent() ? Kind.FUNCTION : Kind.VIEW;
    };
  }

  default List<Type> types() {
    return Field.types(fields());
  }

  default Rel.Scan scan() {
    return new Rel.Scan(id(), types());
  }

  /** As SQL names them. */
  enum Kind {
    TABLE,
    MATERIALIZED_VIEW,
    VIEW,
    INDEX,
    FUNCTION;

    public String withArticle() {
      return (this == INDEX ? "an " : "a ") + words();
    }

    /** In lower case, as messages have it. */
    public String words() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /**
   * A table.
   *
   * @param primaryKey empty if it has none: see {@link RowIds}
   * @param defaults an expression with no inputs for each column. It may call for the time, or for
   *     a new UUID, which the session that writes a row works out
   */
  record Table(
      RelationId id,
      String name,
      List<Field> fields,
      List<Integer> primaryKey,
      List<Expr> defaults,
      TableOptions options)
      implements Relation {
    public Table(
        RelationId id,
        String name,
        List<Field> fields,
        List<Integer> primaryKey,
        List<Expr> defaults) {
      this(id, name, fields, primaryKey, defaults, TableOptions.NONE);
    }

    public Table withId(RelationId number) {
      return new Table(number, name, fields, primaryKey, defaults, options);
    }

    public Table named(String other) {
      return new Table(id, other, fields, primaryKey, defaults, options);
    }

    public Table with(TableOptions others) {
      return new Table(id, name, fields, primaryKey, defaults, others);
    }

    @Override
    public Optional<List<Integer>> key() {
      return primaryKey.isEmpty() ? Optional.empty() : Optional.of(primaryKey);
    }

    @Override
    public int queryVersion() {
      return 1;
    }
  }

  /**
   * One query version of a materialized view. Each has an id of its own, so a plan names the
   * versions that it reads.
   *
   * @param planVersion the rules by which it is planned. A restart plans a view again and must find
   *     the operators that hold its saved state, so it keeps the rules that it was defined under
   * @param order that of its ORDER BY, over the columns of {@code query}. Those after the fields
   *     are <em>sort columns</em>: they are stored, but only a read that needs the order gets them
   */
  record View(
      RelationId id,
      String name,
      List<Field> fields,
      Optional<List<Integer>> key,
      int queryVersion,
      RelationId origin,
      Text text,
      Rel query,
      int planVersion,
      List<SortKey> order)
      implements Relation {
    /** Of the definitions that were logged with no plan version. */
    public static final int FIRST_PLAN_VERSION = 4;

    /** The newest. The binder gives a view that of its {@linkplain Level#planVersion level}. */
    public static final int PLAN_VERSION = Level.NEWEST.planVersion();

    /** An upgrade keeps the views from this plan version on, and builds the earlier ones again. */
    public static final int FIRST_KEPT_PLAN_VERSION = 8;

    /** Before it, arrays of any elements counted as one type at a replace. */
    private static final int ELEMENTS_SINCE_PLAN_VERSION = 8;

    /**
     * What it takes to bind the query again, when a view that it reads is replaced.
     *
     * @param sql the SELECT, as its author wrote it
     * @param zone the time zone of the session that defined it
     * @param inputs the relations that the SELECT names
     * @param plainViews those whose queries were put into this one, at any depth
     * @param zoneRules the query's {@link ZoneRuleDigest} when it was defined. Format 4 kept none
     * @param index present for an index. Its SELECT then only lists its terms
     * @param failedRows what is known of its rows in error
     */
    public record Text(
        String sql,
        ZoneId zone,
        List<PlainView.Input> inputs,
        List<RelationId> plainViews,
        long zoneRules,
        List<UnmaskedRead> unmasked,
        Optional<Index> index,
        FailedRowPolicy failedRows) {
      public static final Text NONE = new Text("", ZoneOffset.UTC, List.of(), List.of());

      public Text(
          String sql, ZoneId zone, List<PlainView.Input> inputs, List<RelationId> plainViews) {
        this(
            sql,
            zone,
            inputs,
            plainViews,
            ZoneRuleDigest.NONE,
            List.of(),
            Optional.empty(),
            FailedRowPolicy.MAY_SPREAD);
      }

      public Text withZoneRulesOf(Rel query) {
        return new Text(
            sql, zone, inputs, plainViews, ZoneRuleDigest.of(query), unmasked, index, failedRows);
      }

      public Text withInputs(List<PlainView.Input> others) {
        return new Text(sql, zone, others, plainViews, zoneRules, unmasked, index, failedRows);
      }

      public Text withPlainViews(List<RelationId> others) {
        return new Text(sql, zone, inputs, others, zoneRules, unmasked, index, failedRows);
      }

      public Text with(List<UnmaskedRead> reads) {
        return new Text(sql, zone, inputs, plainViews, zoneRules, reads, index, failedRows);
      }

      public Text with(Index other) {
        return new Text(
            sql, zone, inputs, plainViews, zoneRules, unmasked, Optional.of(other), failedRows);
      }

      public Text with(FailedRowPolicy other) {
        return new Text(sql, zone, inputs, plainViews, zoneRules, unmasked, index, other);
      }
    }

    /** The first version of a view. */
    public View(
        RelationId id,
        String name,
        List<Field> fields,
        Optional<List<Integer>> key,
        Text text,
        Rel query) {
      this(id, name, fields, key, 1, id, text, query, PLAN_VERSION, List.of());
    }

    public String sql() {
      return text.sql();
    }

    public List<RelationId> plainViews() {
      return text.plainViews();
    }

    /** Whether it leaves its rows in error out, so that no reader meets one. */
    public boolean skipsErrors() {
      return text.failedRows() == FailedRowPolicy.SKIPPED;
    }

    public int sortColumnCount() {
      return order.isEmpty() ? 0 : query.types().size() - fields.size();
    }

    public Rel.Scan scanWithSortColumns() {
      return sortColumnCount() == 0 ? scan() : new Rel.Scan(id, query.types());
    }

    public View sortedBy(List<SortKey> keys) {
      return new View(id, name, fields, key, queryVersion, origin, text, query, planVersion, keys);
    }

    public View with(String otherName, Text otherText) {
      return new View(
          id, otherName, fields, key, queryVersion, origin, otherText, query, planVersion, order);
    }

    public View withQuery(Rel other) {
      return new View(id, name, fields, key, queryVersion, origin, text, other, planVersion, order);
    }

    public View withPlanVersion(int version) {
      return new View(id, name, fields, key, queryVersion, origin, text, query, version, order);
    }

    public View withId(RelationId number) {
      return new View(number, name, fields, key, 1, number, text, query, planVersion, order);
    }

    /** This query as the version after another. */
    public View succeeding(View last) {
      return new View(
          id,
          name,
          fields,
          key,
          last.queryVersion + 1,
          fitsSubscribersOf(last) ? last.origin : id,
          text,
          query,
          planVersion,
          order);
    }

    /** Precisions are inferred, and matter only where they change how a value is held. */
    private boolean fitsSubscribersOf(View last) {
      return key.equals(last.key)
          && fields.size() == last.fields.size()
          && IntStream.range(0, fields.size())
              .allMatch(c -> {
                Type now = fields.get(c).type();
                Type was = last.fields.get(c).type();
                return fields.get(c).name().equals(last.fields.get(c).name())
                    && now.kind() == was.kind()
                    && (planVersion < ELEMENTS_SINCE_PLAN_VERSION
                        || now.element().kind() == was.element().kind())
                    && now.heldAsLong() == was.heldAsLong()
                    && (!now.heldAsLong() || now.scale() == was.scale());
              });
    }
  }

  /**
   * A name for a SELECT, which is bound again wherever it is read. No plan scans it, and no shard
   * holds anything for it.
   *
   * @param zone the time zone that it names, or else that of the session that defined it
   * @param keepsZone whether it computes in that zone, and not in its reader's
   * @param inputs the relations that its text names
   * @param traits those of the {@link SqlFunction} that it holds, if it holds one
   */
  record PlainView(
      RelationId id,
      String name,
      List<Field> fields,
      String sql,
      ZoneId zone,
      boolean keepsZone,
      List<Input> inputs,
      SqlFunction.Traits traits)
      implements Relation {
    public PlainView(
        RelationId id,
        String name,
        List<Field> fields,
        String sql,
        ZoneId zone,
        boolean keepsZone,
        List<Input> inputs) {
      this(id, name, fields, sql, zone, keepsZone, inputs, SqlFunction.Traits.NONE);
    }

    /**
     * A relation with the columns that it had then, so that {@code *} keeps its meaning.
     *
     * @param id the one that it had then, which a replace changes
     * @param columns by the names that they have now, as {@code name} is
     * @param writtenName as the view's text has it, and so are {@code writtenColumns}
     * @param boundAt the {@link Migrations#count} when the text was written
     */
    public record Input(
        String name,
        RelationId id,
        List<String> columns,
        String writtenName,
        List<String> writtenColumns,
        long boundAt) {
      public Input(String name, RelationId id, List<String> columns, long boundAt) {
        this(name, id, columns, name, columns, boundAt);
      }

      /** Comes before the full name of one that the search path found outside public. */
      private static final String SEARCHED = "\0";

      /** {@code parts} are those of the name in the view's text. */
      public Input writtenAs(List<String> parts) {
        return parts.size() > 1 || parts.getFirst().equals(name)
            ? this
            : new Input(name, id, columns, SEARCHED + name, writtenColumns, boundAt);
      }

      /** The relation's full name when the text was written. */
      public String nameThen() {
        return writtenName.replace(SEARCHED, "");
      }

      /**
       * The name in the view's text, which has a schema only if that was written and is not public.
       */
      public String written() {
        return writtenName.substring(isSearched() ? writtenName.indexOf('.') + 1 : 0);
      }

      boolean isSearched() {
        return writtenName.startsWith(SEARCHED);
      }

      public Input withId(RelationId number) {
        return new Input(name, number, columns, writtenName, writtenColumns, boundAt);
      }

      Input renamed(String newName, List<String> newColumns) {
        return new Input(newName, id, newColumns, writtenName, writtenColumns, boundAt);
      }
    }

    public PlainView with(String otherName, List<Field> otherFields, List<Input> otherInputs) {
      return new PlainView(id, otherName, otherFields, sql, zone, keepsZone, otherInputs, traits);
    }

    @Override
    public Optional<List<Integer>> key() {
      return Optional.empty();
    }

    @Override
    public int queryVersion() {
      return 1;
    }

    /** Whether a replace of another by this one would change nothing. */
    public boolean meansTheSameAs(Relation other) {
      return other instanceof PlainView old && undated().equals(old.undated());
    }

    private PlainView undated() {
      return withId(UNASSIGNED)
          .with(
              name,
              fields,
              inputs.stream()
                  .map(each ->
                      new Input(
                          each.name(),
                          UNASSIGNED,
                          each.columns(),
                          each.writtenName(),
                          each.writtenColumns(),
                          0))
                  .toList());
    }

    /**
     * Throws unless it may take another's place. As in PostgreSQL, columns may only be appended.
     */
    public void checkReplaces(Relation old) {
      if (old.kind() != kind()) {
        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a view".formatted(name));
      }
      SqlFunction.of(old)
          .ifPresentOrElse(
              new SqlFunction(this)::checkReplaces,
              () -> Violations.checkKeepsColumns(old.fields(), fields));
    }

    public PlainView withId(RelationId number) {
      return new PlainView(number, name, fields, sql, zone, keepsZone, inputs, traits);
    }
  }
}
