package dev.dunlin.serve.system;

import static dev.dunlin.sql.inspect.SystemCatalog.Routine.strict;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.PortableSql;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.Sort;
import dev.dunlin.sql.inspect.SystemCatalog.Routine;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions with which tools read {@code pg_catalog}. */
record PgFunctions(PostgresCatalog of) {
  Optional<Routine> find(String name) {
    if (name.equals("pg_table_is_visible")) {
      return Optional.of(
          unary(
              Sort.BOOLEAN,
              oid ->
                  Describing.id(CatalogCells.number(oid))
                      .flatMap(of.withIndexes()::find)
                      .map(Relation::name)
                      .or(() ->
                          SequenceListing.allOf(of.catalog()).stream()
                              .filter(sequence -> sequence.oid() == CatalogCells.number(oid))
                              .map(SequenceListing::fullName)
                              .findAny())
                      .map(of.names()::isVisible)
                      .orElse(true)));
    }
    Optional<Routine> other =
        new PgPrivileges(of)
            .find(name)
            .or(() -> new DumpedFunctions(of).find(name))
            .or(() -> new LockFunctions(of.session().locks()).find(name));
    if (other.isPresent()) {
      return other;
    }
    // All else is in pg_catalog.
    if (name.matches("pg_\\w+_is_visible")) {
      return Optional.of(strict(Sort.BOOLEAN, _ -> true));
    }
    // No shared object has a comment, and no node knows the size of a whole relation.
    if (name.matches("shobj_description|pg_get_partkeydef|pg_tablespace_location")) {
      return Optional.of(strict(Sort.TEXT, _ -> null));
    }
    if (name.matches(
        "pg_(table|relation|total_relation|indexes|database|tablespace)_size|pg_stat_get_numscans")) {
      return Optional.of(strict(Sort.BIGINT, _ -> null));
    }
    if (name.startsWith("to_reg")) {
      return new References(of)
          .finder(name.substring("to_".length()))
          .map(find -> unary(Sort.REFERENCE, given -> find.apply(given).orElse(null)));
    }
    return Optional.ofNullable(
        switch (name) {
          case "format_type" -> new Routine(Sort.TEXT, PgFunctions::formatType);
          case "pg_cancel_backend" ->
              unary(Sort.BOOLEAN, id -> of.backends().cancel(CatalogCells.number(id)));
          case "pg_get_serial_sequence" -> strict(Sort.TEXT, this::sequenceName);
          case "obj_description" ->
              unary(Sort.TEXT, oid -> new PgDescriptions(of).comment(CatalogCells.number(oid), 0));
          case "col_description" ->
              strict(
                  Sort.TEXT,
                  cells ->
                      cells.size() != 2
                          ? null
                          : new PgDescriptions(of)
                              .comment(
                                  CatalogCells.number(cells.getFirst()),
                                  (int) CatalogCells.number(cells.getLast())));
          case "pg_size_pretty" -> unary(Sort.TEXT, PgFunctions::prettySize);
          // A dump grants whatever a relation, a sequence or a schema has beyond this.
          case "acldefault" ->
              unary(
                  Sort.TEXT.array(),
                  kind ->
                      of.dump().isPresent() && "rsn".contains(CatalogCells.text(kind))
                          ? List.of()
                          : null);
          case "format" -> new Routine(Sort.TEXT, PgFunctions::format);
          case "parse_ident" ->
              unary(Sort.TEXT.array(), text -> Names.split(CatalogCells.text(text)));
          case "set_config" -> strict(Sort.TEXT, this::setConfig);
          case "pg_get_expr" -> strict(Sort.TEXT, this::expression);
          case "pg_get_userbyid" -> unary(Sort.TEXT, _ -> Describing.OWNER);
          case "pg_encoding_to_char" -> unary(Sort.TEXT, _ -> "UTF8");
          case "pg_get_viewdef" ->
              unary(
                  Sort.TEXT,
                  view ->
                      of.owner(new References(of).cast("regclass").orElseThrow().apply(view))
                          .map(this::viewDefinition)
                          .orElse(null));
          case "pg_get_constraintdef" -> unary(Sort.TEXT, this::constraintDefinition);
          case "pg_get_indexdef" -> strict(Sort.TEXT, this::indexDefinition);
          case "pg_relation_is_publishable", "pg_is_other_temp_schema" ->
              unary(Sort.BOOLEAN, _ -> false);
          case "current_schemas" ->
              unary(
                  Sort.TEXT.array(),
                  all ->
                      Lists.concat(
                          all.equals(true) ? List.of(Names.CATALOG_SCHEMA) : List.<String>of(),
                          of.names().path().existing()));
          case "current_setting" ->
              unary(Sort.TEXT, setting -> of.session().settings().get(CatalogCells.text(setting)));
          case "quote_literal" ->
              unary(
                  Sort.TEXT,
                  value ->
                      Literals.quote(
                          value instanceof Boolean ? value.toString() : CatalogCells.text(value)));
          case "quote_ident" ->
              unary(Sort.TEXT, text -> Names.quoteIfNeeded(CatalogCells.text(text)));
          default -> null;
        });
  }

  /** A function of its first argument. Any others only say how to lay the text out. */
  private static Routine unary(Sort result, Function<Object, @Nullable Object> body) {
    return strict(
        result, arguments -> arguments.isEmpty() ? null : body.apply(arguments.getFirst()));
  }

  private static @Nullable String formatType(List<@Nullable Object> arguments) {
    Object oid = arguments.size() == 2 ? arguments.getFirst() : null;
    if (oid == null) {
      return null;
    }
    int modifier = (int) CatalogCells.number(Objects.requireNonNullElse(arguments.getLast(), -1L));
    return PgType.find((int) CatalogCells.number(oid))
        .map(type -> Types.fullName(type.modified(modifier)))
        .or(() ->
            PgType.elementOf((int) CatalogCells.number(oid))
                .map(type -> Types.fullName(type.modified(modifier)) + "[]"))
        .orElse("-");
  }

  private static String prettySize(Object cell) {
    var bytes = (BigDecimal) TextFormat.parse(Type.NUMERIC, CatalogCells.text(cell));
    if (bytes.abs().compareTo(BigDecimal.valueOf(10 * 1024)) < 0) {
      return bytes.toPlainString() + " bytes";
    }
    List<String> units = List.of("kB", "MB", "GB", "TB", "PB");
    int unit = 0;
    BigInteger halves = bytes.abs().toBigInteger().shiftRight(9);
    while (unit < units.size() - 1 && halves.compareTo(BigInteger.valueOf(20 * 1024 - 1)) >= 0) {
      halves = halves.shiftRight(10);
      unit++;
    }
    BigInteger rounded = halves.add(BigInteger.ONE).shiftRight(1);
    return (bytes.signum() < 0 ? "-" : "") + rounded + " " + units.get(unit);
  }

  /** The catalog holds an expression as its text. For a dump, that of a default is checked. */
  private @Nullable String expression(List<Object> arguments) {
    if (arguments.isEmpty()) {
      return null;
    }
    String text = CatalogCells.text(arguments.getFirst());
    Optional<PortableSql> dump = of.dump();
    if (dump.isEmpty()
        || arguments.size() < 2
        || !(of.owner(arguments.get(1)).orElse(null) instanceof Relation.Table table)) {
      return text;
    }
    List<String> exact =
        DroppedColumns.livePlaces(table.fields()).stream()
            .filter(c ->
                Identity.of(table, c).isEmpty()
                    && text.equals(Describing.defaultText(table, c, of.names())))
            .map(c -> dump.get().defaultOf(table, c))
            .distinct()
            .toList();
    if (exact.size() > 1) {
      throw SqlException.notSupported("a dump of the defaults " + exact + " of " + table.name());
    }
    return exact.isEmpty() ? text : exact.getFirst();
  }

  private @Nullable String viewDefinition(Relation view) {
    return of.names().definition(view, of.dump());
  }

  private @Nullable String constraintDefinition(Object oid) {
    return Optional.ofNullable(of.checks().get(CatalogCells.number(oid)))
        .map(PostgresCatalog.Check::text)
        .or(() -> of.owner(oid).map(table -> "PRIMARY KEY " + Describing.keyList(table)))
        .orElse(null);
  }

  /** With a column's number, just that column. */
  private @Nullable String indexDefinition(List<Object> arguments) {
    long column = arguments.size() > 1 ? CatalogCells.number(arguments.get(1)) : 0;
    return arguments.stream()
        .findFirst()
        .flatMap(of::owner)
        .map(table ->
            column <= 0
                ? Describing.indexDefinition(table, of.names())
                : Describing.keyColumns(table).stream()
                    .skip(column - 1)
                    .findFirst()
                    .map(Names::quoteIfNeeded)
                    .orElse(""))
        .or(() ->
            arguments.stream()
                .findFirst()
                .flatMap(of::index)
                .map(index ->
                    of.dump()
                        .filter(_ -> column <= 0)
                        .map(exact -> index.exactStatement(exact, of.names()))
                        .orElseGet(() -> index.definition(column, of.names()))))
        .orElse(null);
  }

  private @Nullable String sequenceName(List<Object> arguments) {
    Relation table =
        arguments.size() == 2
            ? of.owner(
                    new References(of).cast("regclass").orElseThrow().apply(arguments.getFirst()))
                .orElse(null)
            : null;
    for (int c = 0; table != null && c < table.fields().size(); c++) {
      if (table.fields().get(c).name().equals(arguments.getLast())
          && Identity.of(table, c).isPresent()) {
        return of.names().qualified(Describing.sequenceName(table, c));
      }
    }
    return null;
  }

  private @Nullable String setConfig(List<Object> arguments) {
    if (arguments.size() != 3) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, "set_config takes three arguments");
    }
    String name = Texts.lower(CatalogCells.text(arguments.getFirst()));
    of.session()
        .setter()
        .set(
            name,
            Optional.of(CatalogCells.text(arguments.get(1))),
            TextFormat.parse(Type.BOOLEAN, CatalogCells.text(arguments.get(2))).equals(1L));
    return of.session().settings().get(name);
  }

  /** Unlike the ordinary function, it knows which names need quotes. */
  private static @Nullable String format(List<@Nullable Object> arguments) {
    Iterator<@Nullable Object> values = arguments.iterator();
    Object pattern = values.hasNext() ? values.next() : null;
    return pattern == null
        ? null
        : Pattern.compile("%.?")
            .matcher(CatalogCells.text(pattern))
            .replaceAll(mark -> Matcher.quoteReplacement(formatted(mark.group(), values)));
  }

  private static String formatted(String mark, Iterator<@Nullable Object> values) {
    if (mark.equals("%%")) {
      return "%";
    }
    if (!values.hasNext()) {
      throw new SqlException(SqlState.INVALID_PARAMETER, "too few arguments for format()");
    }
    Optional<String> text = Optional.ofNullable(values.next()).map(CatalogCells::text);
    return switch (mark) {
      case "%s" -> text.orElse("");
      case "%I" -> Names.quoteIfNeeded(text.orElse(""));
      case "%L" -> text.map(Literals::quote).orElse("NULL");
      default -> throw SqlException.notSupported("the specifier " + mark + " of format");
    };
  }
}
