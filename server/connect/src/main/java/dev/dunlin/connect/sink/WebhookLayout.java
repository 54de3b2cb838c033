package dev.dunlin.connect.sink;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.Map;
import java.util.Optional;

/**
 * A webhook keeps no bookmark, so its sink has its {@link SinkLayout} among its options. A new one
 * is logged before anything is sent under it.
 *
 * @param since a snapshot is owed until the sink has reported this version or a later one
 */
record WebhookLayout(String name, long since) {
  /** Empty for a sink of format 7. */
  static Optional<WebhookLayout> of(Connector sink) {
    return sink.option(Option.LAYOUT)
        .map(text -> text.split(" ", -1))
        .map(words -> new WebhookLayout(words[0], Long.parseLong(words[1])));
  }

  /** Whether a sink that has saved no layout may have sent another, with no snapshot since. */
  static boolean mayHaveChanged(Relation relation, Catalog catalog) {
    return relation instanceof Relation.Table table
        && (!table.options().fills().isEmpty()
            || catalog.migrations().shapesOf(table).stream()
                .anyMatch(shape -> !shape.fields().equals(table.fields())));
  }

  /** With the {@link WebhookHistory} in which {@code since} counts. */
  Map<Option, String> asOptions(String history) {
    return Map.of(Option.LAYOUT, text(), Option.HISTORY, history);
  }

  String text() {
    return name + " " + since;
  }
}
