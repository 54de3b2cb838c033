package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A hidden table in which the changes of a large write wait. It has the key of the table that they
 * are for, so each lies on the shard of its row. Its name says all that this record does, and one
 * definition commits all the stages of a write by renaming them.
 *
 * @param write shared by the stages of one write
 */
public record StagingTable(
    Relation.Table table, StagedName write, RelationId target, boolean isCommitted) {
  /**
   * What a staged row does, in the order in which they reach their tables. So no version lacks a
   * row that the write moves. The codes are stored, in a row's last column.
   */
  public enum Kind {
    NEW(0),
    CHANGED(1),
    REMOVED(2);

    public final long code;

    Kind(long code) {
      this.code = code;
    }
  }

  private static final String NO_ROOM = "a node's disk has no room for the keys of this delete";
  private static final String AT_START = "deleted at the start";
  private static final String COMMITTED = ", committed";
  private static final String IN_PARTS = " in parts";
  private static final Pattern ENDING =
      Pattern.compile(" for table (\\d+)(" + COMMITTED + "(" + IN_PARTS + ")?)?");

  public static Optional<StagingTable> of(Relation relation) {
    return StagedName.of(relation)
        .flatMap(write -> {
          Matcher ending = ENDING.matcher(relation.name().substring(write.text().length()));
          return ending.matches()
              ? Optional.of(
                  new StagingTable(
                      (Relation.Table) relation,
                      write,
                      new RelationId(Integer.parseInt(ending.group(1))),
                      ending.group(2) != null))
              : Optional.empty();
        });
  }

  /** The tables that are written by those of some stages that pass a test. */
  public static Set<RelationId> targets(List<StagingTable> stages, Predicate<StagingTable> test) {
    return stages.stream().filter(test).map(StagingTable::target).collect(Collectors.toSet());
  }

  public static List<StagingTable> allIn(Catalog catalog) {
    return catalog.tables().stream().flatMap(relation -> of(relation).stream()).toList();
  }

  /** The table to create: the target's stored columns with no rules, and then the kind. */
  public static Relation.Table tableFor(StagedName write, Relation.Table target) {
    Relation.Table stored = RowIds.stored(target);
    List<Type> types = Lists.concat(stored.types(), List.of(Type.BIGINT));
    return new Relation.Table(
        Relation.UNASSIGNED,
        write.text() + " for table " + target.id().number(),
        IntStream.range(0, types.size())
            .mapToObj(c -> new Field("column" + c, types.get(c), true))
            .toList(),
        stored.primaryKey(),
        types.stream().<Expr>map(type -> new Expr.Literal(type, null)).toList());
  }

  /** The same, for a delete of the rows that match a condition over the target's own columns. */
  public static Relation.Table tableFor(StagedName write, Relation.Table target, Expr condition) {
    Expr overStored = condition.shifted(RowIds.widthIn(RowIds.stored(target)));
    return tableFor(write, target)
        .with(
            new TableOptions(
                OptionalInt.empty(),
                Optional.empty(),
                List.of(),
                List.of(new TableOptions.Check(AT_START, overStored))));
  }

  /** For a delete whose keys do not fit on the disks. */
  public static SqlException noRoom() {
    return new SqlException(SqlState.DISK_FULL, NO_ROOM)
        .withDetail(
            "Nothing was saved. Delete fewer rows at a time, or DROP something. A TRUNCATE, or a DELETE"
                + " with a simple WHERE over the row's own columns, needs no such room if it is sent"
                + " alone, outside a transaction, with no name and no RETURNING.");
  }

  public static boolean isNoRoom(SqlException error) {
    return error.getMessage().equals(NO_ROOM);
  }

  /**
   * If present, it deletes the stored rows that match this, and its table lists only the keys that
   * it must leave alone.
   */
  public Optional<Expr> condition() {
    return table.options().checks().stream().map(TableOptions.Check::condition).findAny();
  }

  /**
   * Whether it deletes only rows that matched its condition as it began, which is at one version on
   * all shards. A logged one whose condition has another name takes any row that a piece brings.
   */
  public boolean isAsOfStart() {
    return table.options().checks().stream().anyMatch(check -> check.name().equals(AT_START));
  }

  /** Throws a conflict if it would begin at a version that has only a part of a large write. */
  public void checkMayBegin(Catalog catalog) {
    if (isAsOfStart()
        && allIn(catalog).stream()
            .anyMatch(other -> other.isCommitted && other.target.equals(target))) {
      throw new SqlException(SqlState.OUTDATED_PLAN, Marks.CONFLICT)
          .withDetail("Large writes keep changing its table. Nothing was saved.");
    }
  }

  public RelationId id() {
    return table.id();
  }

  public int kindColumn() {
    return table.fields().size() - 1;
  }

  /** Whether its rows are moving, and no client may see its table until all of them have. */
  public boolean hidesVersions() {
    return isCommitted && !table.name().endsWith(IN_PARTS);
  }

  public Definition.ChangeTables.Altered committing(boolean showsInParts) {
    return new Definition.ChangeTables.Altered(
        id(),
        List.of(new Alteration.Rename(table.name() + COMMITTED + (showsInParts ? IN_PARTS : ""))));
  }
}
