package dev.dunlin.connect.subscription;

import dev.dunlin.core.Batch;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorTables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The rows of a subscription's {@linkplain ConnectorTables#state state table}. They are committed
 * with the rows that they describe, so a backup has the ones that fit its tables.
 */
record SavedState(Map<String, String> items) {
  /** See {@link Position}. */
  static final String POSITION = "position";

  /** See {@link Publisher.Identity}. */
  static final String HISTORY = "history";

  /** See {@link Publication#marks}. */
  static final String MARKS = "publication";

  /** See {@link EnumLabels}. */
  static final String LABELS = "labels";

  static SavedState read(ReaderHost host, Relation.Table table) {
    Batch rows = host.read(new Query(table.scan(), table.fields(), List.of(), 0, Long.MAX_VALUE));
    Map<String, String> items = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      items.put(String.valueOf(rows.column(0).cell(row)), String.valueOf(rows.column(1).cell(row)));
    }
    return new SavedState(items);
  }

  static String baselineItem(String table) {
    return "table " + table;
  }

  Optional<String> positionText() {
    return Optional.ofNullable(items.get(POSITION));
  }

  /** Empty until the snapshot that goes with this slot is saved. */
  Optional<Position> positionIn(String slot) {
    return positionText().filter(text -> text.startsWith(slot + " ")).map(Position::parse);
  }

  String require(Connector subscription, String item) {
    return Optional.ofNullable(items.get(item))
        .orElseThrow(() ->
            Stalls.needsRefresh(
                subscription,
                "the row '%s' of %s was deleted".formatted(item, subscription.stateTable())));
  }
}
