package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * An ALTER that concerns a relation's readers: it renames the relation, or changes columns that
 * exist. The readers change in the same version.
 *
 * @param kind as the statement names it. TABLE stands for any kind, as in PostgreSQL
 * @param origin of the relation that its author saw, or {@link Relation#UNASSIGNED}
 * @param boundAt the {@link Migrations#count} that its author saw
 */
public record Migration(
    Relation.Kind kind,
    String name,
    boolean ifExists,
    RelationId origin,
    long boundAt,
    Optional<String> newName,
    List<ColumnChange> changes,
    Dependents dependents) {
  /**
   * What a change of columns means for the views. Only the binder can tell which texts use one.
   *
   * @param examined the views that name the table or a view that changes, by name. For a rename,
   *     the functions whose quoted bodies name the relation, and are not affected
   * @param views new versions, as in {@link Definition.Replace}
   * @param plainColumns the new columns of the plain views that use a changed one, by name
   */
  public record Dependents(
      Map<String, RelationId> examined,
      List<Relation.View> views,
      Map<String, List<Field>> plainColumns) {
    public static final Dependents NONE = new Dependents(Map.of(), List.of(), Map.of());
  }

  /** Whether a view that uses one of the changed columns could not keep its plan. */
  public static boolean affectsPlans(List<ColumnChange> changes) {
    return changes.stream()
        .anyMatch(change ->
            change instanceof ColumnChange.Drop
                || change instanceof ColumnChange.Widen
                || change instanceof ColumnChange.AllowNull);
  }

  public boolean renames() {
    return newName.isPresent() || changes.stream().anyMatch(ColumnChange.Rename.class::isInstance);
  }

  public Migration with(Dependents others) {
    return new Migration(kind, name, ifExists, origin, boundAt, newName, changes, others);
  }

  /** The same, where its relations have other numbers. */
  public Migration renumbered(UnaryOperator<RelationId> ids, UnaryOperator<Relation.View> views) {
    Map<String, RelationId> examined = new TreeMap<>(dependents.examined());
    examined.replaceAll((_, id) -> ids.apply(id));
    return new Migration(
        kind,
        name,
        ifExists,
        ids.apply(origin),
        boundAt,
        newName,
        changes,
        new Dependents(
            examined, dependents.views().stream().map(views).toList(), dependents.plainColumns()));
  }

  void write(WireWriter out) {
    origin.write(out.writeEnum(kind).writeString(name).writeBoolean(ifExists));
    out.writeLong(boundAt)
        .writeList(newName.stream().toList(), (text, to) -> to.writeString(text))
        .writeList(changes, ColumnChange::write)
        .writeMap(
            new TreeMap<>(dependents.examined()),
            (text, to) -> to.writeString(text),
            RelationId::write)
        .writeList(dependents.views(), DefinitionCodec::writeRelation)
        .writeMap(
            new TreeMap<>(dependents.plainColumns()),
            (text, to) -> to.writeString(text),
            (fields, to) -> to.writeList(fields, Field::write));
  }

  static Migration read(WireReader in) {
    return new Migration(
        in.readEnum(Relation.Kind.class),
        in.readString(),
        in.readBoolean(),
        RelationId.read(in),
        in.readLong(),
        in.readList(WireReader::readString).stream().findFirst(),
        in.readList(ColumnChange::read),
        new Dependents(
            in.readMap(WireReader::readString, RelationId::read),
            in.readList(from -> (Relation.View) DefinitionCodec.readRelation(from)),
            in.readMap(WireReader::readString, from -> from.readList(Field::read))));
  }
}
