package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.KeywordValueContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamesContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Parameters;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.time.ZoneId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Finds the table and the columns that a statement writes, and fits values to them. */
final class TableColumns {
  private TableColumns() {}

  static Relation.Table target(NameContext name, Binding binding) {
    Relation relation = binding.target(name);
    if (relation instanceof Relation.Table table) {
      return Defaults.resolve(table, binding);
    }
    throw Errors.at(
        name,
        SqlState.WRONG_OBJECT_TYPE,
        "cannot change " + relation.kind().words() + " " + Errors.quote(Names.dotted(name)));
  }

  /** The places of the named columns, or of all. */
  static List<Integer> places(Relation relation, @Nullable NamesContext names) {
    if (names == null) {
      return DroppedColumns.livePlaces(relation.fields());
    }
    Set<Integer> places = new LinkedHashSet<>();
    for (IdentifierContext name : names.identifier()) {
      if (!places.add(place(relation, name))) {
        throw duplicate(Names.of(name), name);
      }
    }
    return List.copyOf(places);
  }

  static int place(Relation relation, IdentifierContext column) {
    String name = Names.of(column);
    for (int place = 0; place < relation.fields().size(); place++) {
      if (relation.fields().get(place).name().equals(name) && !Field.isDropped(name)) {
        return place;
      }
    }
    throw Errors.at(
        column,
        SqlState.UNDEFINED_COLUMN,
        "column "
            + Errors.quote(name)
            + " of relation "
            + Errors.quote(relation.name())
            + " does not exist");
  }

  /** The value that is written for a column, which may be the word DEFAULT. */
  static Expr value(
      ExpressionContext node,
      Relation.Table table,
      int place,
      ExpressionBinder binder,
      Binding binding) {
    if (table.types().get(place).equals(Type.UUID)
        && ExpressionBinder.bare(node) instanceof CallContext call
        && call.getText().equalsIgnoreCase(Defaults.UUID_FUNCTION + "()")) {
      return Defaults.newUuid(binding);
    }
    return ExpressionBinder.bare(node) instanceof KeywordValueContext word
            && word.getStart().getType() == SqlLexer.DEFAULT
        ? table.defaults().get(place)
        : SessionZone.within(
            LocalEventTime.zoneFor(table, place, SessionZone.current()),
            () -> assign(binder.bind(node), table, place, node, binding));
  }

  static Expr assign(
      Expr value, Relation.Table table, int place, ParserRuleContext node, Binding binding) {
    if (value instanceof Expr.Parameter parameter && parameter.type().equals(Type.UNKNOWN)) {
      LocalEventTime.of(table, place)
          .ifPresent(time -> Parameters.of(binding).learnEventTime(parameter, time));
    }
    Field column = table.fields().get(place);
    return assign(value, column, node, binding, () -> fit(value, table, place));
  }

  /** A value as it goes into a column, which may be an event time with a zone of its own. */
  static Expr fit(Expr value, Relation.Table table, int place) {
    if (value instanceof Expr.Literal(Type type, String text) && type.equals(Type.UNKNOWN)) {
      LocalEventTime.of(table, place).ifPresent(time -> time.checkText(text));
    }
    return SessionZone.within(
        LocalEventTime.zoneFor(table, place, SessionZone.current()),
        () -> {
          Type type = table.fields().get(place).type();
          Expr fitted = Casts.assign(value, type);
          boolean replacesRows =
              table.options().revision().isPresent() && table.primaryKey().contains(place);
          return replacesRows ? exactKey(value, fitted, type) : fitted;
        });
  }

  /**
   * Two keys that were rounded to one would be two revisions of one row, where any other table has
   * a duplicate key. So this fails if {@code fitted} is not the whole value.
   */
  private static Expr exactKey(Expr value, Expr fitted, Type type) {
    boolean isWhole =
        value.type().equals(type)
            || Conversions.widensNumber(value.type(), type)
            || (!type.hasTimePrecision() && Conversions.keepsCells(value.type(), type));
    if (isWhole || value instanceof Expr.Parameter) {
      return fitted;
    }
    Expr given = Casts.convert(value, Type.TEXT);
    if (!(given instanceof Expr.Literal(Type _, String text)
        && fitted instanceof Expr.Literal(Type _, Object cell)
        && cell != null)) {
      Expr precision = new Expr.Literal(Type.INTEGER, (long) type.precision());
      return new Expr.Call(
          PlanFunctions.EXACT_KEY, List.of(given, fitted, precision), fitted.type());
    }
    ExactValues.checkWholeKey(type, text, cell);
    ZoneId zone = SessionZone.current();
    if (ExactValues.dropsOffset(type, text, cell, zone)) {
      throw ExactValues.offsetDropped(type.kind() == Type.Kind.TIME ? "UTC" : Zones.name(zone));
    }
    return fitted;
  }

  static Expr assign(Expr value, Field column, ParserRuleContext node, Binding binding) {
    return assign(value, column, node, binding, () -> Casts.assign(value, column.type()));
  }

  static Expr assignDefault(Expr value, Field column, ParserRuleContext node, Binding binding) {
    return assign(value, column, node, binding, () -> Casts.assignDefault(value, column.type()));
  }

  private static Expr assign(
      Expr value, Field column, ParserRuleContext node, Binding binding, Supplier<Expr> fitting) {
    try {
      return binding.made(node, fitting);
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.DATATYPE_MISMATCH)) {
        throw error;
      }
      throw Errors.at(
          node,
          SqlState.DATATYPE_MISMATCH,
          "column "
              + Errors.quote(column.name())
              + " is of type "
              + column.type().sqlName()
              + " but expression is of type "
              + value.type().sqlName());
    }
  }

  static SqlException duplicate(String name, ParserRuleContext node) {
    return Errors.at(
        node,
        SqlState.DUPLICATE_COLUMN,
        "column " + Errors.quote(name) + " specified more than once");
  }
}
