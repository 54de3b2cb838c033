package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.connect.FormerDefaults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table's part of the {@link NameHistory}. Immutable.
 *
 * @param former the names that columns have lost, oldest first
 * @param defaults the constant defaults that columns have lost, oldest first. Each has the {@link
 *     FormerDefaults#textOf text} of one for its name
 * @param retypedAt the last epoch from which a column was dropped, or had another kind of type
 * @param reusedAt the last epoch from which a column had a name that was another's before
 */
public record ColumnHistory(
    List<Former> former, List<Former> defaults, long retypedAt, long reusedAt) {
  static final ColumnHistory NONE = new ColumnHistory(List.of(), List.of(), 0, 0);

  /** Enough for a rename and a drop of every column that a table can have. */
  private static final int FORMER_MAX = 3200;

  private static final int DEFAULTS_MAX = 256;
  private static final int DEFAULT_CHARACTERS_MAX = 1000;

  /** A column is known by its place in the stored rows, which never changes. */
  public record Former(String name, int place) {}

  /** All that a catalog knows of. Level 7 kept only a table's last shapes. */
  public static List<Former> formerNames(Relation table, Catalog catalog) {
    Stream<Former> ofShapes =
        catalog.migrations().shapesOf(table).stream()
            .flatMap(shape ->
                DroppedColumns.livePlaces(shape.fields()).stream()
                    .map(place -> new Former(shape.fields().get(place).name(), place)))
            .filter(past -> !past.name().equals(table.fields().get(past.place()).name()));
    return Stream.concat(catalog.names().columnsOf(table).former().stream(), ofShapes)
        .distinct()
        .toList();
  }

  /** A table's former names and defaults, as a backup has them. */
  public static List<Former> forBackup(Relation table, Catalog catalog) {
    return joined(formerNames(table, catalog), catalog.names().columnsOf(table).defaults());
  }

  /** One stored list has both. A default has the complement of its place. */
  private static List<Former> joined(List<Former> names, List<Former> defaults) {
    return Stream.concat(names.stream(), defaults.stream().map(ColumnHistory::complement)).toList();
  }

  static ColumnHistory ofJoined(List<Former> joined, long retypedAt, long reusedAt) {
    return new ColumnHistory(
        joined.stream().filter(past -> past.place() >= 0).toList(),
        joined.stream().filter(past -> past.place() < 0).map(ColumnHistory::complement).toList(),
        retypedAt,
        reusedAt);
  }

  private static Former complement(Former past) {
    return new Former(past.name(), ~past.place());
  }

  ColumnHistory withLostDefaults(Relation.Table before, Relation.Table now) {
    Stream<Former> lost =
        FormerDefaults.changedColumns(before, now)
            .filter(c -> before.defaults().get(c) instanceof Expr.Literal)
            .mapToObj(c -> new Former(FormerDefaults.textOf(before, c), c))
            .filter(past -> past.name().length() <= DEFAULT_CHARACTERS_MAX);
    List<Former> all = Stream.concat(defaults.stream(), lost).distinct().toList();
    return new ColumnHistory(
        former,
        List.copyOf(all.subList(Math.max(0, all.size() - DEFAULTS_MAX), all.size())),
        retypedAt,
        reusedAt);
  }

  ColumnHistory after(List<Field> before, List<Field> now, long epoch) {
    List<Former> names = new ArrayList<>(former);
    for (int place : DroppedColumns.livePlaces(before)) {
      Former lost = new Former(before.get(place).name(), place);
      if (!lost.name().equals(now.get(place).name()) && !names.contains(lost)) {
        names.add(lost);
      }
    }
    boolean isReused =
        DroppedColumns.livePlaces(now).stream()
            .filter(c -> c >= before.size() || !before.get(c).name().equals(now.get(c).name()))
            .anyMatch(c ->
                names.stream()
                    .anyMatch(past -> past.place() != c && past.name().equals(now.get(c).name())));
    return new ColumnHistory(
        List.copyOf(names.subList(Math.max(0, names.size() - FORMER_MAX), names.size())),
        defaults,
        Migrations.fitsSubscribersOf(before, now) ? retypedAt : epoch,
        isReused ? epoch : reusedAt);
  }

  void write(WireWriter out) {
    writeNames(joined(former, defaults), out);
    out.writeLong(retypedAt).writeLong(reusedAt);
  }

  static ColumnHistory read(WireReader in) {
    return ofJoined(readNames(in), in.readLong(), in.readLong());
  }

  static void writeNames(List<Former> names, WireWriter out) {
    out.writeList(names, (past, to) -> to.writeString(past.name()).writeInt(past.place()));
  }

  static List<Former> readNames(WireReader in) {
    return in.readList(from -> new Former(from.readString(), from.readInt()));
  }
}
