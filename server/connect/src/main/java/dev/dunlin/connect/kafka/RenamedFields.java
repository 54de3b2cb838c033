package dev.dunlin.connect.kafka;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.FormerNames;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.FieldNames;
import dev.dunlin.rows.json.FieldPaths;
import dev.dunlin.rows.json.JsonRow;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Stalls a source at a record that has a column's value under a name which that column has lost.
 * The record is sound, and so are all that follow it, so it must not become a reject.
 */
final class RenamedFields {
  private static final String MESSAGE = "a record has a field for a column that was renamed";

  private final Connector source;
  private final Relation.Table table;
  private final List<FormerNames.Entry> formerNames;
  private final List<FormerNames.Entry> renamed = new ArrayList<>();
  private final Set<String> dropped = new HashSet<>();
  private final BitSet hasPath = new BitSet();

  /** The columns that have another's former name, and so may get what was meant for that one. */
  private final BitSet takers = new BitSet();

  /** The former names that another column has now, of the columns that have no path. */
  private final List<FormerNames.Entry> reused = new ArrayList<>();

  /**
   * The columns that have taken a dropped one's paths, which hide the fields with their own names.
   */
  private final Set<Integer> heirs = new HashSet<>();

  /**
   * The columns that {@linkplain FormerNames#displaces displace} a dropped one, and may or may not
   * be meant to get its values. Each has that one's paths with it.
   */
  private final Map<Integer, List<String>> unsettledDisplacers = new TreeMap<>();

  private final boolean isDebezium;
  private final List<FieldPaths.Path> paths;

  RenamedFields(
      Connector source, Relation.Table table, Set<String> ignored, List<FieldPaths.Path> paths) {
    this.source = source;
    this.table = table;
    this.paths = paths;
    isDebezium = source.format().equals("debezium");
    formerNames = FormerNames.of(source);
    paths.forEach(path -> hasPath.set(path.column()));
    List<String> ignoredFields = List.copyOf(ignored);
    Set<String> droppedPaths = new HashSet<>();
    FieldNames names = new FieldNames(table.fields());
    for (FormerNames.Entry entry : formerNames) {
      int taker = names.columnOf(entry.name());
      boolean isTaken = taker >= 0 && taker != entry.column();
      if (isTaken) {
        takers.set(taker);
      }
      if (table.fields().get(entry.column()).isDropped()) {
        dropped.add(FieldNames.fold(entry.name()));
        List<String> itsPaths = FormerNames.droppedPaths(source, entry.column());
        droppedPaths.addAll(itsPaths);
        if (isTaken) {
          // Only the last column that had the name counts.
          unsettledDisplacers.remove(taker);
          if (FormerNames.displaces(source, table, taker, nameOf(taker), entry.column())) {
            unsettledDisplacers.put(taker, itsPaths);
          }
        }
        continue;
      }
      if (find(entry.name(), ignoredFields).isEmpty()) {
        renamed.add(entry);
      }
      if (isTaken && !isSettled(entry.column())) {
        reused.add(entry);
      }
    }
    paths.stream()
        .filter(path -> droppedPaths.contains(String.join(".", path.steps())))
        .map(FieldPaths.Path::column)
        .filter(c -> !unsettledDisplacers.containsKey(c))
        .filter(c -> find(nameOf(c), ignoredFields).isEmpty())
        .filter(c ->
            isOfDroppedColumn(nameOf(c))
                || formerNames.stream()
                    .anyMatch(entry -> entry.column() == c && isOfDroppedColumn(entry.name())))
        .forEach(heirs::add);
    unsettledDisplacers.keySet().removeIf(this::isSettled);
  }

  /** Whether the user has said which field a column takes. Debezium's events have no paths. */
  private boolean isSettled(int column) {
    return isDebezium ? FormerNames.isAccepted(source, table, column) : hasPath.get(column);
  }

  static boolean isStall(SqlException error) {
    return MESSAGE.equals(error.getMessage());
  }

  boolean isOfDroppedColumn(String field) {
    return dropped.contains(FieldNames.fold(field));
  }

  /** Throws if the source must stall. */
  void check(JsonRow row) {
    for (FormerNames.Entry entry : reused) {
      if (find(entry.name(), row.fieldNames()).isPresent()) {
        throw isDebezium ? stallOfEvents(entry.name()) : stallAtReuse(entry, row);
      }
    }
    for (FormerNames.Entry entry : renamed) {
      if (row.has(entry.column()) && !takers.get(entry.column())) {
        continue;
      }
      List<String> fields = Lists.concat(row.unknownFields(), row.metadataNames());
      if (!hasPath.get(entry.column())) {
        fields = Lists.concat(fields, row.fieldsOnlyOfPaths());
      }
      Optional<String> field = find(entry.name(), fields);
      if (field.isPresent()) {
        throw stall(
            field.get(),
            "the column is now \"%s\"".formatted(nameOf(entry.column())),
            remedy(field.get(), entry.column(), row));
      }
    }
    for (var displacer : unsettledDisplacers.entrySet()) {
      int column = displacer.getKey();
      if (row.has(column) || displacer.getValue().stream().anyMatch(path -> begins(path, row))) {
        throw isDebezium
            ? stallOfEvents(nameOf(column))
            : stallAtDisplacer(column, displacer.getValue(), row);
      }
    }
    for (int heir : heirs) {
      checkHeir(heir, row);
    }
  }

  private static boolean begins(String path, JsonRow row) {
    return row.fieldNames().contains(path.split("\\.", 2)[0]);
  }

  private void checkHeir(int heir, JsonRow row) {
    Optional<String> hidden =
        find(nameOf(heir), row.fieldNames())
            .filter(field ->
                row.unknownFields().contains(field)
                    || paths.stream()
                        .noneMatch(path ->
                            path.column() == heir && path.steps().getFirst().equals(field)));
    if (hidden.isPresent()) {
      throw stall(
          hidden.get(),
          "its column has the path of a dropped column",
          row.given(heir).isEmpty()
              ? "read it too with " + withPaths(Stream.of(nameOf(heir) + ": " + hidden.get()))
              : "read it instead with " + withOnlyPath(nameOf(heir), hidden.get()));
    }
  }

  /** The field that has a name, in any style. */
  private static Optional<String> find(String name, List<String> fields) {
    return fields.contains(name)
        ? Optional.of(name)
        : fields.stream()
            .filter(field -> FieldNames.fold(field).equals(FieldNames.fold(name)))
            .findFirst();
  }

  private SqlException stallAtReuse(FormerNames.Entry former, JsonRow row) {
    Stream<FormerNames.Entry> newNames =
        reused.stream().map(entry -> new FormerNames.Entry(entry.column(), nameOf(entry.column())));
    Stream<FormerNames.Entry> oldNames =
        formerNames.stream().filter(entry -> reused.contains(entry) || endsChain(entry.column()));
    return new SqlException(SqlState.UNDEFINED_COLUMN, MESSAGE)
        .withDetail(
            "The column \"%s\" was once \"%s\", and another column has that name now. If the records use the new names, go on with %s. If they use the old ones, go on with %s"
                .formatted(
                    nameOf(former.column()),
                    former.name(),
                    withPaths(newNames.map(entry -> pathFor(entry, row))),
                    withPaths(oldNames.map(entry -> pathFor(entry, row)))));
  }

  private SqlException stallAtDisplacer(int column, List<String> droppedPaths, JsonRow row) {
    String asDropped =
        droppedPaths.isEmpty()
            ? ""
            : " To fill it as that one was filled, go on with %s."
                .formatted(
                    withPaths(droppedPaths.stream().map(path -> nameOf(column) + ": " + path)));
    Stream<FormerNames.Entry> oldNames =
        formerNames.stream()
            .filter(entry -> entry.column() == column && !entry.name().equals(nameOf(column)));
    return new SqlException(SqlState.UNDEFINED_COLUMN, MESSAGE)
        .withDetail(
            "The column \"%s\" has the name of one that was dropped, but not its path or its unit in the option timestamps.%s If the records use the new name, go on with %s. If they use the old one, go on with %s"
                .formatted(
                    nameOf(column),
                    asDropped,
                    withPaths(
                        Stream.of(pathFor(new FormerNames.Entry(column, nameOf(column)), row))),
                    withPaths(oldNames.map(entry -> pathFor(entry, row)))));
  }

  private SqlException stallOfEvents(String name) {
    return new SqlException(SqlState.UNDEFINED_COLUMN, MESSAGE)
        .withDetail(
            "The name \"%s\" has gone to another column. Give each column the name that the unread events have for it, and go on with %s"
                .formatted(name, Offsets.alterStatement(source, Option.ACCEPT_TABLE, "true")));
  }

  /** Whether a column with no path has a reused name, though none has taken its own. */
  private boolean endsChain(int column) {
    return !hasPath.get(column)
        && reused.stream().noneMatch(entry -> entry.column() == column)
        && find(nameOf(column), reused.stream().map(FormerNames.Entry::name).toList()).isPresent();
  }

  /** A path must spell a name as the records do. */
  private String pathFor(FormerNames.Entry entry, JsonRow row) {
    return nameOf(entry.column())
        + ": "
        + find(entry.name(), row.fieldNames()).orElse(entry.name());
  }

  private String withPaths(Stream<String> more) {
    return settingPaths(Stream.concat(source.list(Option.PATHS).stream(), more));
  }

  private String withOnlyPath(String column, String field) {
    Stream<String> others =
        source.list(Option.PATHS).stream()
            .filter(entry -> !entry.split(":", 2)[0].strip().equals(column));
    return settingPaths(Stream.concat(others, Stream.of(column + ": " + field)));
  }

  private String settingPaths(Stream<String> all) {
    return Offsets.alterStatement(source, Option.PATHS, String.join(",", all.distinct().toList()));
  }

  private String nameOf(int column) {
    return table.fields().get(column).name();
  }

  private static SqlException stall(String field, String cause, String remedy) {
    return new SqlException(SqlState.UNDEFINED_COLUMN, MESSAGE)
        .withDetail(
            "The field is \"%s\", and %s. If the field is for no column, add it to the option ignore_fields. Otherwise %s"
                .formatted(field, cause, remedy));
  }

  private String remedy(String field, int place, JsonRow row) {
    String column = nameOf(place);
    if (isDebezium) {
      return "give the column that name for as long as events have it: ALTER TABLE %s RENAME %s TO %s"
          .formatted(
              Names.quoteIfNeeded(table.name()),
              Names.quoteIfNeeded(column),
              Names.quoteIfNeeded(field));
    }
    if (row.has(place) || unsettledDisplacers.containsKey(place)) {
      return "read it with " + withOnlyPath(column, field);
    }
    return "read both names with "
        + withPaths(Stream.of(column + ": " + column, column + ": " + field));
  }
}
