package dev.dunlin.serve.system;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RetentionZone;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.sql.PortableSql;
import dev.dunlin.sql.query.SequenceNames;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How PostgreSQL's catalog would describe our relations. */
final class Describing {

  /** Relations have no owner, but tools show one. */
  static final String OWNER = "dunlin";

  static final int OWNER_OID = 10;
  static final int CATALOG_SCHEMA_OID = 11;
  static final int SCHEMA_OID = 2200;

  /**
   * Each relation takes three OIDs from here on: its own, its key's index's and its key's
   * constraint's.
   */
  private static final int FIRST_OID = 16384;

  private static final int OIDS_EACH = 3;
  private static final int COLUMNS_MAX = 1600;

  private Describing() {}

  static long oid(Relation relation) {
    return FIRST_OID + (long) OIDS_EACH * relation.id().number();
  }

  static long indexOid(Relation table) {
    return oid(table) + 1;
  }

  /** It is unique among defaults only. */
  static long defaultOid(Relation table, int column) {
    return (oid(table) * COLUMNS_MAX + column) % Integer.MAX_VALUE;
  }

  static long constraintOid(Relation table) {
    return oid(table) + 2;
  }

  static Optional<RelationId> id(long oid) {
    return oid < FIRST_OID || oid > Integer.MAX_VALUE
        ? Optional.empty()
        : Optional.of(new RelationId((int) (oid - FIRST_OID) / OIDS_EACH));
  }

  static boolean hasPrimaryKey(Relation relation) {
    return relation.kind() == Relation.Kind.TABLE && relation.key().isPresent();
  }

  static String keyName(Relation table) {
    return table.name() + "_pkey";
  }

  static List<String> keyColumns(Relation relation) {
    return relation.key().orElse(List.of()).stream()
        .map(column -> relation.fields().get(column).name())
        .toList();
  }

  static String keyList(Relation table) {
    return keyColumns(table).stream()
        .map(Names::quoteIfNeeded)
        .collect(Collectors.joining(", ", "(", ")"));
  }

  static String indexDefinition(Relation table, Namespaces names) {
    return "CREATE UNIQUE INDEX %s ON %s USING hash %s"
        .formatted(
            Names.quoteIfNeeded(names.bare(keyName(table))),
            names.qualified(table.name()),
            keyList(table));
  }

  /** As {@code name=value}. */
  static List<String> options(Relation relation) {
    List<String> options = new ArrayList<>();
    if (relation instanceof Relation.Table table) {
      table
          .options()
          .revision()
          .ifPresent(column -> options.add("revision=" + table.fields().get(column).name()));
      table
          .options()
          .retention()
          .ifPresent(kept -> {
            options.add("event_time=" + table.fields().get(kept.column()).name());
            options.add(
                "retention="
                    + TextFormat.format(Type.INTERVAL, Timestamps.between(kept.micros(), 0)));
            if (!kept.zone().equals(RetentionZone.UTC)) {
              options.add("timezone=" + kept.zone().name());
            }
            if (kept.isPaused()) {
              options.add("expiry_paused=true");
            }
          });
    }
    if (relation instanceof Relation.View view) {
      switch (view.text().failedRows()) {
        case SKIPPED -> options.add("on_error=skip");
        case ISOLATED -> options.add("on_error=isolate");
        case MAY_SPREAD, CONFINED -> {}
      }
    }
    return options;
  }

  static List<TableOptions.Check> checks(Relation relation) {
    return relation instanceof Relation.Table table ? table.options().checks() : List.of();
  }

  /** A view's text as it was written, after a comment for each name that has changed since. */
  static String noted(String sql, Relation view) {
    StringBuilder notes = new StringBuilder();
    for (Relation.PlainView.Input input : Readers.inputsOf(view)) {
      note("", input.nameThen(), input.name(), notes);
      for (int c = 0; c < input.columns().size(); c++) {
        note(input.written() + ".", input.writtenColumns().get(c), input.columns().get(c), notes);
      }
    }
    return notes.append(sql).toString();
  }

  private static void note(String prefix, String written, String now, StringBuilder notes) {
    if (!written.equals(now) && !Field.isDropped(now)) {
      notes
          .append("-- %s%s is now named %s".formatted(prefix, written, now).replaceAll("\\R", " "))
          .append('\n');
    }
  }

  static @Nullable String defaultText(Relation relation, int column, Namespaces names) {
    if (!(relation instanceof Relation.Table table)) {
      return null;
    }
    if (Identity.of(table, column).isPresent()) {
      return generation(table, column).isPresent()
          ? null
          : "nextval(%s::regclass)"
              .formatted(Literals.quote(names.shown(sequenceName(table, column))));
    }
    Expr value = table.defaults().get(column);
    return value instanceof Expr.Literal literal && literal.cell() == null
        ? null
        : PortableSql.writer(table, false).of(value);
  }

  /** Present for an identity column, and not for a serial one. */
  static Optional<String> generation(Relation relation, int column) {
    return Identity.of(relation, column)
        .map(Identity::form)
        .filter(form -> form != Identity.Form.SERIAL)
        .map(form -> form.name().replace('_', ' '));
  }

  /** There is no such relation, but tools know a serial column by this name. */
  static String sequenceName(Relation table, int column) {
    return SequenceNames.of(table.name(), table.fields().get(column).name());
  }
}
