package dev.dunlin.connect.sink;

import dev.dunlin.core.Field;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.List;
import java.util.Set;

/** The key by which a sink writes. */
public final class SinkKeys {
  private SinkKeys() {}

  /** The columns that the sink names, or else the relation's key, among the columns not dropped. */
  public static List<Integer> of(Connector sink, Relation relation) {
    Relation shown = DroppedColumns.hiddenIn(relation);
    if (sink.option(Option.KEY).isEmpty()) {
      return shown.key().orElseThrow();
    }
    List<String> names = shown.fields().stream().map(Field::name).toList();
    List<Integer> key =
        sink.list(Option.KEY).stream().map(name -> names.indexOf(name.strip())).toList();
    if (key.contains(-1) || Set.copyOf(key).size() < key.size()) {
      throw Option.KEY.invalid(
          "It must name columns of \"%s\", each once, with commas between them."
              .formatted(relation.name()));
    }
    return key;
  }
}
