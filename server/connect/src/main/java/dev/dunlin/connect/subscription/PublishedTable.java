package dev.dunlin.connect.subscription;

import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.TableChecks;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Schemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** A table of the publication, which fills the one of the same name here. */
record PublishedTable(String schema, String bareName, String publication, UpstreamTable upstream) {
  /** As the catalog here has it. */
  String name() {
    return Schemas.fullName(schema, bareName);
  }

  /** Those that PostgreSQL sends. */
  List<UpstreamTable.Column> columns() {
    return upstream.columns().stream()
        .filter(column ->
            upstream.publications().stream()
                .anyMatch(each -> each.columns().contains(column.name())))
        .toList();
  }

  static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  String qualifiedName() {
    return quoted(schema) + "." + quoted(bareName);
  }

  /** What a query reads its rows from. */
  String source() {
    return (upstream.isPartitioned() ? "" : "ONLY ") + qualifiedName();
  }

  /** The {@link #columns}, for a query. */
  String columnList() {
    return columns().stream()
        .map(column -> quoted(column.name()))
        .collect(Collectors.joining(", "));
  }

  /** Where each of the {@link #columns} goes. Throws if one has no place that fits. */
  List<Integer> placesIn(Relation.Table local) {
    return columns().stream()
        .map(column -> placeOf(local, column.name(), column.typeOid(), column.typeModifier()))
        .toList();
  }

  /** It has no constraint but the key, so that the database may drop its own. */
  String createStatement() {
    if (upstream.key().isEmpty()) {
      throw Stalls.of(
          upstream.name() + " has no primary key",
          "Give it one, or take it out of the publication.");
    }
    List<String> parts = new ArrayList<>();
    for (UpstreamTable.Column column : columns()) {
      Type type =
          ColumnTypes.of(column.typeOid(), column.typeModifier())
              .orElseThrow(() ->
                  SqlException.notSupported(
                          "the type %s of the column \"%s\" of %s"
                              .formatted(column.type(), column.name(), upstream.name()))
                      .withDetail(
                          "Create the table here first, with TEXT for that column, or leave the column out of the publication."));
      parts.add(
          quoted(column.name())
              + " "
              + (type.element().kind() == Type.Kind.CHAR
                  ? Types.fullName(type).replace("character", "bpchar")
                  : type.sqlName()));
    }
    return "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
        .formatted(
            quoted(bareName),
            String.join(", ", parts),
            upstream.key().stream().map(PublishedTable::quoted).collect(Collectors.joining(", ")));
  }

  /** Throws unless the changes that are sent from now on can keep the local table equal. */
  void checkFits(Relation.Table local) {
    if (local.key().isEmpty()) {
      throw Stalls.of(
          "\"%s\" has no primary key".formatted(name()), "Give it that of the database's table.");
    }
    if (local.options().revision().isPresent() || local.options().retention().isPresent()) {
      throw Stalls.of(
          "\"%s\" has a revision column or a retention".formatted(name()),
          "A subscription's table has the rows that the database has. Use one with neither.");
    }
    List<Finding> findings = TableChecks.of(upstream, local, Optional.of(publication));
    if (!findings.isEmpty()) {
      throw Stalls.of(findings.getFirst());
    }
    var _ = placesIn(local);
  }

  /** Where a column that is sent goes. Throws if there is none that fits. */
  static int placeOf(Relation.Table local, String column, long typeOid, int typeModifier) {
    int place = local.fields().stream().map(Field::name).toList().indexOf(column);
    if (place < 0) {
      throw Stalls.of(
          "the database sends the column \"%s\", which \"%s\" lacks"
              .formatted(column, local.name()),
          "Add it here, with the same default. If the database has dropped it since, refresh the subscription.");
    }
    Type type = local.fields().get(place).type();
    if (!ColumnTypes.fits(typeOid, typeModifier, type)) {
      throw Stalls.of(
          "the column \"%s\" of \"%s\" is %s here, and has another type in the database"
              .formatted(column, local.name(), type.sqlName()),
          "Widen it here, or drop it and add it again, and then refresh the subscription.");
    }
    return place;
  }
}
