package dev.dunlin.serve.kafka;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.FormerNames;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.serve.json.FieldNames;
import dev.dunlin.serve.json.FieldPaths;
import dev.dunlin.serve.json.JsonRow;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Stalls a source at a record that has a column's value under a name which that column has lost.
 * The record is sound, and so are all that follow it, so it must not become a reject.
 */
final class RenamedFields {
  private static final String MESSAGE = "a record has a field for a column that was renamed";

  private final Connector source;
  private final Relation.Table table;
  private final List<FormerNames.Entry> renamed = new ArrayList<>();
  private final Set<String> dropped = new HashSet<>();
  private final BitSet hasPath = new BitSet();

  /** A former name that is now the name of the column {@code taker}. */
  private record Reuse(FormerNames.Entry former, int taker) {}

  /** Those for which no path says which column is meant. */
  private final List<Reuse> reuses = new ArrayList<>();

  RenamedFields(
      Connector source, Relation.Table table, Set<String> ignored, List<FieldPaths.Path> paths) {
    this.source = source;
    this.table = table;
    paths.forEach(path -> hasPath.set(path.column()));
    List<String> foldedIgnored = ignored.stream().map(FieldNames::fold).toList();
    for (FormerNames.Entry entry : FormerNames.of(source)) {
      String folded = FieldNames.fold(entry.name());
      if (table.fields().get(entry.column()).isDropped()) {
        dropped.add(folded);
        continue;
      }
      if (!foldedIgnored.contains(folded)) {
        renamed.add(new FormerNames.Entry(entry.column(), folded));
      }
      int taker = table.fields().stream().map(Field::name).toList().indexOf(entry.name());
      // Debezium has no paths, and its tables must have their database's names.
      if (taker >= 0
          && taker != entry.column()
          && !source.format().equals("debezium")
          && !hasPath.get(taker)
          && !hasPath.get(entry.column())) {
        reuses.add(new Reuse(entry, taker));
      }
    }
  }

  static boolean isStall(SqlException error) {
    return MESSAGE.equals(error.getMessage());
  }

  boolean isOfDroppedColumn(String field) {
    return dropped.contains(FieldNames.fold(field));
  }

  /** Throws if the source must stall. */
  void check(JsonRow row) {
    for (Reuse reuse : reuses) {
      if (row.has(reuse.taker())) {
        throw stall(reuse.former());
      }
    }
    for (FormerNames.Entry entry : renamed) {
      if (row.has(entry.column())) {
        continue;
      }
      List<String> fields = Lists.concat(row.unknownFields(), row.metadataNames());
      if (!hasPath.get(entry.column())) {
        fields = Lists.concat(fields, row.fieldsOnlyOfPaths());
      }
      for (String field : fields) {
        if (FieldNames.fold(field).equals(entry.name())) {
          throw stall(field, table.fields().get(entry.column()).name());
        }
      }
    }
  }

  private SqlException stall(FormerNames.Entry former) {
    return new SqlException(SqlState.UNDEFINED_COLUMN, MESSAGE)
        .withDetail(
            "The column \"%s\" was once \"%s\", and another column has that name now. If the records use the new names, go on with %s. If they use the old ones, go on with %s"
                .formatted(
                    nameOf(former.column()),
                    former.name(),
                    withPaths(Reuse::taker),
                    withPaths(reuse -> reuse.former().column())));
  }

  private String withPaths(ToIntFunction<Reuse> column) {
    return withPaths(
        reuses.stream()
            .map(reuse -> nameOf(column.applyAsInt(reuse)) + ": " + reuse.former().name())
            .distinct()
            .toList());
  }

  private String withPaths(List<String> more) {
    return Offsets.alterStatement(
        source, Option.PATHS, String.join(",", Lists.concat(source.list(Option.PATHS), more)));
  }

  private String nameOf(int column) {
    return table.fields().get(column).name();
  }

  private SqlException stall(String field, String column) {
    return new SqlException(SqlState.UNDEFINED_COLUMN, MESSAGE)
        .withDetail(
            "The field is \"%s\", and the column is now \"%s\". If the field is for no column, add it to the option ignore_fields. Otherwise %s"
                .formatted(field, column, remedy(field, column)));
  }

  private String remedy(String field, String column) {
    if (source.format().equals("debezium")) {
      return "give the column that name for as long as events have it: ALTER TABLE %s RENAME %s TO %s"
          .formatted(
              Names.quoteIfNeeded(table.name()),
              Names.quoteIfNeeded(column),
              Names.quoteIfNeeded(field));
    }
    return "read both names with "
        + withPaths(List.of(column + ": " + column, column + ": " + field));
  }
}
