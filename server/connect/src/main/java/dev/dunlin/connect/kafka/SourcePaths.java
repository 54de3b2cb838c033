package dev.dunlin.connect.kafka;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.FormerNames;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.FieldPaths;
import java.util.ArrayList;
import java.util.List;

/** Reads a source's option {@code paths}, as in {@code 'shop: merchant.id, sku: items.0.sku'}. */
final class SourcePaths {
  private static final int STEPS_MAX = 100;

  private SourcePaths() {}

  /** Throws an error for the client if the option is wrong. */
  static List<FieldPaths.Path> ofValues(Connector source, Relation table) {
    List<String> names = table.fields().stream().map(Field::name).toList();
    List<FieldPaths.Path> paths = new ArrayList<>();
    for (String entry : source.list(Option.PATHS)) {
      String[] sides = entry.split(":", 2);
      int column = names.indexOf(sides[0].strip());
      List<String> steps = List.of(sides[sides.length - 1].strip().split("\\.", -1));
      if (sides.length < 2
          || steps.contains("")
          || steps.size() > STEPS_MAX
          || entry.matches("(?s).*(\\[|\\$\\.).*")) {
        throw Option.PATHS.invalid("Write it as 'shop: merchant.id, sku: items.0.sku'.");
      }
      // A dropped column's path waits for another column of that name.
      if (column < 0
          && FormerNames.of(source).stream()
              .anyMatch(former ->
                  former.name().equals(sides[0].strip())
                      && table.fields().get(former.column()).isDropped())) {
        continue;
      }
      if (column < 0) {
        throw Option.PATHS.invalid(
            "\"%s\" has no column \"%s\".".formatted(table.name(), sides[0].strip()));
      }
      paths.add(new FieldPaths.Path(column, steps));
    }
    return paths;
  }

  /** A key's object may have a column at its path, under that path's last name, or its own name. */
  static List<FieldPaths.Path> ofKeys(Connector source, Relation table) {
    List<String> names = table.fields().stream().map(Field::name).toList();
    List<FieldPaths.Path> paths = ofValues(source, table);
    for (FieldPaths.Path path : List.copyOf(paths)) {
      paths.add(new FieldPaths.Path(path.column(), List.of(names.get(path.column()))));
      if (!names.contains(path.steps().getLast())) {
        paths.add(new FieldPaths.Path(path.column(), List.of(path.steps().getLast())));
      }
    }
    return paths;
  }
}
