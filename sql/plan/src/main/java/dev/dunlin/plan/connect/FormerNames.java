package dev.dunlin.plan.connect;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The names that the columns of a source's table have had. Its records may still use them. */
public final class FormerNames {
  /** A column keeps its place, even once it is dropped. */
  public record Entry(int column, String name) {}

  private FormerNames() {}

  public static List<Entry> of(Connector source) {
    return entries(source)
        .map(entry -> entry.split(":", 2))
        .map(sides -> new Entry(Integer.parseInt(sides[0]), sides[1]))
        .toList();
  }

  /** A connector after the columns of {@code before} have become {@code newFields}. */
  public static Connector noted(Connector connector, Relation before, List<Field> newFields) {
    if (connector.kind() != Connector.Kind.SOURCE || !connector.relation().equals(before.name())) {
      return connector;
    }
    Stream<String> lost =
        IntStream.range(0, newFields.size())
            .filter(c -> !before.fields().get(c).name().equals(newFields.get(c).name()))
            .mapToObj(c -> c + ":" + before.fields().get(c).name());
    List<String> all = Stream.concat(entries(connector), lost).distinct().toList();
    return all.isEmpty()
        ? connector
        : connector.with(Map.of(Option.FORMER_NAMES, String.join(Connector.TABLE_SEPARATOR, all)));
  }

  private static Stream<String> entries(Connector source) {
    return source.option(Option.FORMER_NAMES).stream()
        .flatMap(text -> Stream.of(text.split(Connector.TABLE_SEPARATOR, -1)));
  }
}
