package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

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

  default Kind kind() {
    return switch (this) {
      case Table _ -> Kind.TABLE;
      case View _ -> Kind.MATERIALIZED_VIEW;
      case PlainView _ -> Kind.VIEW;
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
    VIEW;

    /** In lower case, as messages have it. */
    public String words() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /** {@code defaults} has an expression with no inputs for each column. */
  record Table(
      RelationId id, String name, List<Field> fields, List<Integer> primaryKey, List<Expr> defaults)
      implements Relation {
    @Override
    public Optional<List<Integer>> key() {
      return Optional.of(primaryKey);
    }

    @Override
    public int queryVersion() {
      return 1;
    }
  }

  /**
   * A materialized view.
   *
   * @param sql the text of the SELECT, as its author wrote it
   * @param plainViews those whose queries were put into this one, at any depth
   */
  record View(
      RelationId id,
      String name,
      List<Field> fields,
      Optional<List<Integer>> key,
      int queryVersion,
      String sql,
      Rel query,
      List<RelationId> plainViews)
      implements Relation {}

  /**
   * A name for a SELECT, which is bound again wherever it is read. No plan scans it, and no shard
   * holds anything for it.
   *
   * @param zone the time zone of the session that defined it
   * @param inputs the relations that its text names
   */
  record PlainView(
      RelationId id, String name, List<Field> fields, String sql, ZoneId zone, List<Input> inputs)
      implements Relation {
    /** A relation with the columns that it had then, so that {@code *} keeps its meaning. */
    public record Input(String name, List<String> columns) {}

    @Override
    public Optional<List<Integer>> key() {
      return Optional.empty();
    }

    @Override
    public int queryVersion() {
      return 1;
    }

    public PlainView withId(RelationId number) {
      return new PlainView(number, name, fields, sql, zone, inputs);
    }
  }
}
