package dev.dunlin.sql.inspect;

import dev.dunlin.core.SqlState;
import dev.dunlin.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The names that one SELECT can see, and the calls in it that work on more than one row. */
final class Frame {
  final Inspection inspection;
  final List<Cursor> cursors = new ArrayList<>();
  final Map<String, Supplier<SystemCatalog.Table>> commonTables = new HashMap<>();
  final RowSets rowSets;
  private final @Nullable Frame outer;

  Frame(Inspection inspection, @Nullable Frame outer) {
    this.inspection = inspection;
    this.outer = outer;
    rowSets = new RowSets(inspection);
  }

  Frame inner() {
    return new Frame(inspection, this);
  }

  /** A frame with just the WITH queries that this one sees. */
  Frame withoutCursors() {
    Frame bare = new Frame(inspection, outer == null ? null : outer.withoutCursors());
    bare.commonTables.putAll(commonTables);
    return bare;
  }

  Optional<SystemCatalog.Table> commonTable(String name) {
    return Optional.ofNullable(commonTables.get(name))
        .map(Supplier::get)
        .or(() -> outer == null ? Optional.empty() : outer.commonTable(name));
  }

  /** Whether this frame, or one around it, has any of these cursors. */
  boolean sees(Set<Cursor> read) {
    return cursors.stream().anyMatch(read::contains) || (outer != null && outer.sees(read));
  }

  /** The cursors of this frame alone that have the column. */
  List<Cursor> holders(List<String> name) {
    return cursors.stream()
        .filter(cursor -> cursor.place(name.getLast()) >= 0)
        .filter(cursor ->
            name.size() == 1
                ? !cursor.isMerged(name.getLast())
                : cursor.alias().equals(name.get(name.size() - 2)))
        .toList();
  }

  Value column(List<String> name, ParserRuleContext node) {
    List<Cursor> holders = holders(name);
    String shown = Errors.quote(String.join(".", name));
    if (holders.size() > 1) {
      throw Errors.at(node, Errors.AMBIGUOUS_COLUMN, "column reference " + shown + " is ambiguous");
    }
    if (holders.size() == 1) {
      return inspection.read(holders.getFirst(), holders.getFirst().place(name.getLast()));
    }
    if (outer == null) {
      throw Errors.at(node, SqlState.UNDEFINED_COLUMN, "column " + shown + " does not exist");
    }
    return outer.column(name, node);
  }
}
