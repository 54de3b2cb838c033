package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.FormerDefaults;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.FieldNames;
import dev.dunlin.rows.json.FieldPaths;
import dev.dunlin.rows.json.JsonRow;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a field that the table does not want from one that was meant for a column under another
 * name. A record is bad if it has an unknown field and also lacks a column that the field may be
 * for: one with a similar name, or any that the table expects records to fill.
 */
final class UnknownFields {
  private static final String ALL = "*";
  private static final int CACHED_NAMES_MAX = 1024;
  private static final int CACHED_LENGTH_MAX = 256;

  final RenamedFields renamed;

  private final Relation.Table table;
  private final Set<String> ignored;
  private final List<String> foldedNames;
  private final int stampedColumn;
  private final List<FieldPaths.Path> paths;

  /** The columns that would be NULL in every row if records did not fill them. */
  private final BitSet expected = new BitSet();

  private final Map<String, int[]> candidatesByField = new HashMap<>();

  UnknownFields(Connector source, Relation.Table table) {
    this.table = table;
    ignored =
        source.list(Option.IGNORE_FIELDS).stream().map(String::strip).collect(Collectors.toSet());
    paths = SourcePaths.ofValues(source, table);
    renamed = new RenamedFields(source, table, ignored, paths);
    foldedNames = table.fields().stream().map(field -> FieldNames.fold(field.name())).toList();
    stampedColumn = ConnectorTables.timestampColumn(source, table).orElse(-1);
    // Producers may leave NULLs out under REPLACE, and may not know of an added column yet.
    if (Omissions.of(source) == Omissions.REJECT) {
      FormerDefaults former = new FormerDefaults(source, table);
      for (int c = 0; c < table.fields().size() - table.options().fills().size(); c++) {
        expected.set(
            c,
            table.defaults().get(c) instanceof Expr.Literal constant
                && constant.cell() == null
                && !former.hasAny(c)
                && !table.primaryKey().contains(c));
      }
    }
  }

  /** Throws if the row's record is bad. */
  void check(JsonRow row) {
    for (String field : row.unknownFields()) {
      for (int c : candidates(field)) {
        if (!row.has(c)) {
          throw new SqlException(
                  SqlState.UNDEFINED_COLUMN,
                  "the record lacks the column \"%s\", and has the unknown field \"%s\""
                      .formatted(
                          table.fields().get(c).name(),
                          Outcomes.storable(field, CACHED_LENGTH_MAX)))
              .withDetail(
                  "Give the field its column's name. If it is for no column, add it to the source's option ignore_fields.");
        }
      }
    }
  }

  /** The columns that a field may be meant for. */
  private int[] candidates(String field) {
    int[] columns = candidatesByField.get(field);
    if (columns == null) {
      columns =
          ignored.contains(ALL) || ignored.contains(field) || renamed.isOfDroppedColumn(field)
              ? new int[0]
              : search(field);
      if (candidatesByField.size() < CACHED_NAMES_MAX && field.length() <= CACHED_LENGTH_MAX) {
        candidatesByField.put(field, columns);
      }
    }
    return columns;
  }

  private int[] search(String field) {
    String folded = FieldNames.fold(field);
    BitSet columns = (BitSet) expected.clone();
    for (int c = 0; c < foldedNames.size(); c++) {
      if (FieldNames.areSimilar(folded, foldedNames.get(c))) {
        columns.set(c);
      }
    }
    paths.stream()
        .filter(path -> isBeside(field, path))
        .forEach(path -> columns.set(path.column()));
    return columns.stream()
        .filter(c -> c != stampedColumn && !table.fields().get(c).isDropped())
        .toArray();
  }

  /** Whether a field stands where one of a path's steps should, under a similar name. */
  private static boolean isBeside(String field, FieldPaths.Path path) {
    String rest = field;
    for (String step : path.steps()) {
      if (!rest.startsWith(step + ".")) {
        String given = FieldNames.fold(rest);
        String wanted = FieldNames.fold(step);
        return given.equals(wanted) || FieldNames.areSimilar(given, wanted);
      }
      rest = rest.substring(step.length() + 1);
    }
    return false;
  }
}
