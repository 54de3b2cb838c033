package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table's part of the {@link NameHistory}. Immutable.
 *
 * @param former the names that columns have lost, oldest first
 * @param retypedAt the last epoch from which a column was dropped, or had another kind of type
 * @param reusedAt the last epoch from which a column had a name that was another's before
 */
public record ColumnHistory(List<Former> former, long retypedAt, long reusedAt) {
  static final ColumnHistory NONE = new ColumnHistory(List.of(), 0, 0);

  /** Enough for a rename and a drop of every column that a table can have. */
  private static final int FORMER_MAX = 3200;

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
        Migrations.fitsSubscribersOf(before, now) ? retypedAt : epoch,
        isReused ? epoch : reusedAt);
  }

  void write(WireWriter out) {
    writeNames(former, out);
    out.writeLong(retypedAt).writeLong(reusedAt);
  }

  static ColumnHistory read(WireReader in) {
    return new ColumnHistory(readNames(in), in.readLong(), in.readLong());
  }

  static void writeNames(List<Former> names, WireWriter out) {
    out.writeList(names, (past, to) -> to.writeString(past.name()).writeInt(past.place()));
  }

  static List<Former> readNames(WireReader in) {
    return in.readList(from -> new Former(from.readString(), from.readInt()));
  }
}
