package dev.dunlin.plan.connect;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.ColumnHistory;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The defaults that the columns of a source's table have had. A row may have got one from a record
 * that left its column out.
 */
public final class FormerDefaults {
  private static final String NULL = "null";
  private static final String COMPUTED = "computed";
  private static final String VALUE = "=";

  private final Map<Integer, Set<@Nullable Object>> cells = new HashMap<>();
  private final BitSet computed = new BitSet();

  public FormerDefaults(Connector source, Relation.Table table) {
    this(source, table, List.of());
  }

  /**
   * Also with {@linkplain ColumnHistory#defaults those} from before the source. None of them is
   * computed, or the source would keep any value where its producer leaves a NULL out.
   */
  public FormerDefaults(Connector source, Relation.Table table, List<ColumnHistory.Former> older) {
    List<ColumnNotes.Note> notes = new ArrayList<>(ColumnNotes.of(source, Option.FORMER_DEFAULTS));
    older.stream()
        .filter(past -> past.place() < table.fields().size())
        .forEach(past -> notes.add(new ColumnNotes.Note(past.place(), past.name())));
    for (ColumnNotes.Note note : notes) {
      switch (note.text()) {
        case COMPUTED -> computed.set(note.column());
        case NULL -> add(note.column(), null);
        default -> addText(note, table.types().get(note.column()));
      }
    }
    List<Expr.Literal> fills = table.options().fills();
    for (int added = 0; added < fills.size(); added++) {
      add(AddedColumns.firstWidth(table) + added, fills.get(added).cell());
    }
  }

  /** A connector after a migration of some relation. */
  public static Connector noted(Connector connector, Relation before, Relation after) {
    if (!(before instanceof Relation.Table old && after instanceof Relation.Table now)) {
      return connector;
    }
    return ColumnNotes.with(
        connector,
        before,
        Option.FORMER_DEFAULTS,
        changedColumns(old, now).mapToObj(c -> new ColumnNotes.Note(c, textOf(old, c))));
  }

  /** The columns that have another default now. */
  public static IntStream changedColumns(Relation.Table old, Relation.Table now) {
    return IntStream.range(0, Math.min(old.fields().size(), now.fields().size()))
        .filter(c -> !old.defaults().get(c).equals(now.defaults().get(c)))
        .filter(c -> !now.fields().get(c).isDropped() && !textOf(old, c).equals(textOf(now, c)));
  }

  public boolean hasAny(int column) {
    return computed.get(column) || cells.containsKey(column);
  }

  /** A default such as {@code now()} may have given any cell. */
  public boolean mayHaveGiven(int column, @Nullable Object cell) {
    Set<@Nullable Object> given = cells.get(column);
    return computed.get(column) || (given != null && given.contains(cell));
  }

  /** The stored form of a column's default. */
  public static String textOf(Relation.Table table, int column) {
    if (!(table.defaults().get(column) instanceof Expr.Literal constant)) {
      return COMPUTED;
    }
    Object cell = constant.cell();
    return cell == null ? NULL : VALUE + TextFormat.format(constant.type(), cell);
  }

  private void addText(ColumnNotes.Note note, Type type) {
    try {
      add(note.column(), TextFormat.parse(type, note.text().substring(VALUE.length())));
    } catch (SqlException _) {
      // It does not fit the column, so no row has it.
    }
  }

  private void add(int column, @Nullable Object cell) {
    cells.computeIfAbsent(column, _ -> new HashSet<>()).add(cell);
  }
}
