package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What the catalog remembers of {@link Migration}s, so that it can tell a definition or a client
 * from before one. They are numbered from 1. Immutable.
 *
 * @param byOrigin each relation's former shapes, oldest first
 */
public record Migrations(long count, Map<RelationId, List<Shape>> byOrigin) {
  public static final Migrations NONE = new Migrations(0, Map.of());

  private static final int SHAPES_MAX = 32;

  /** A relation's name and columns, after one migration of it and just before the next. */
  public record Shape(long after, long before, String name, List<Field> fields) {}

  /** The number of a relation's last migration, or 0. */
  public long lastOf(Relation relation) {
    List<Shape> former = byOrigin.get(relation.origin());
    return former == null ? 0 : former.getLast().before();
  }

  /** Oldest first, and ending with the present one. */
  public List<Shape> shapesOf(Relation relation) {
    return Lists.concat(
        byOrigin.getOrDefault(relation.origin(), List.of()),
        List.of(new Shape(lastOf(relation), count + 1, relation.name(), relation.fields())));
  }

  /** With one more, of a relation that was like this. It forgets those that the catalog lacks. */
  public Migrations after(Relation old, Catalog catalog) {
    Map<RelationId, List<Shape>> next = new TreeMap<>(byOrigin);
    next.keySet().removeIf(origin -> catalog.findByOrigin(origin).isEmpty());
    List<Shape> shapes = shapesOf(old);
    next.put(
        old.origin(),
        List.copyOf(shapes.subList(Math.max(0, shapes.size() - SHAPES_MAX), shapes.size())));
    return new Migrations(count + 1, next);
  }

  /**
   * For a step that follows a migration of its own transaction. Its draft has given that migration
   * a number which another session's may have by now, so only an equal count proves it up to date.
   */
  public void checkAllWereSeenBy(Definition step) {
    LongStream boundAt =
        switch (step) {
          case Definition.Migrate(Migration migration) -> LongStream.of(migration.boundAt());
          case Definition.Create create -> boundAt(create.relation());
          case Definition.Replace replace -> boundAt(replace.views().getFirst());
          case Definition.ReplacePlain replace -> boundAt(replace.view());
          default -> LongStream.empty();
        };
    if (boundAt.anyMatch(seen -> seen != count)) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "a relation was altered by another statement");
    }
  }

  private static LongStream boundAt(Relation view) {
    return Readers.inputsOf(view).stream().limit(1).mapToLong(Relation.PlainView.Input::boundAt);
  }

  /**
   * Whether a client that was told of these columns can take the relation's rows as they are now.
   */
  public static boolean fitsSubscribersOf(List<Field> told, List<Field> now) {
    return DroppedColumns.livePlaces(told).stream()
        .allMatch(
            c -> !now.get(c).isDropped() && now.get(c).type().kind() == told.get(c).type().kind());
  }

  public static SqlException columnsChanged(Relation table) {
    return new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "a column of \"%s\" was dropped, or has another type".formatted(table.name()))
        .withDetail("Subscribe again, after the last version that you have whole.");
  }

  public void write(WireWriter out) {
    out.writeLong(count)
        .writeMap(
            new TreeMap<>(byOrigin),
            RelationId::write,
            (shapes, to) -> to.writeList(shapes, Migrations::writeShape));
  }

  public static Migrations read(WireReader in) {
    return new Migrations(
        in.readLong(), in.readMap(RelationId::read, from -> from.readList(Migrations::readShape)));
  }

  private static void writeShape(Shape shape, WireWriter out) {
    out.writeLong(shape.after())
        .writeLong(shape.before())
        .writeString(shape.name())
        .writeList(shape.fields(), Field::write);
  }

  private static Shape readShape(WireReader in) {
    return new Shape(in.readLong(), in.readLong(), in.readString(), in.readList(Field::read));
  }
}
