package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.AvroKeyNames;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.FormerNames;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Carries the new names of a migrated relation and of its columns into all that refers to them. A
 * view's text stays as it was written: its {@link Relation.PlainView.Input}s say what it means now.
 */
public final class Renaming {
  private final Relation before;
  private final String oldName;
  private final String newName;
  private final List<String> oldKey;
  private final Map<String, String> columns = new HashMap<>();
  private final List<String> newColumns;

  /** A column has the same place in both lists. */
  public Renaming(Relation before, String newName, List<Field> newFields) {
    this.before = before;
    oldName = before.name();
    this.newName = newName;
    newColumns = newFields.stream().map(Field::name).toList();
    oldKey =
        before.key().orElse(List.of()).stream().map(c -> before.fields().get(c).name()).toList();
    for (int c = 0; c < newFields.size(); c++) {
      if (!before.fields().get(c).name().equals(newFields.get(c).name())) {
        columns.put(before.fields().get(c).name(), newFields.get(c).name());
      }
    }
  }

  public Relation applyTo(Relation relation) {
    String name = nameFor(relation.name());
    return switch (relation) {
      case Relation.Table table -> table.named(name);
      case Relation.PlainView view -> view.with(name, view.fields(), inputs(view.inputs()));
      case Relation.View view ->
          view.with(
              name,
              view.text()
                  .withInputs(inputs(view.text().inputs()))
                  .with(view.text().unmasked().stream().map(this::unmasked).toList()));
    };
  }

  /** Throws an error for the client if the connector needs the old name. */
  public Connector applyTo(Connector connector, Level level) {
    if (!connector.uses(oldName)) {
      return connector;
    }
    if (connector.relation().equals(oldName)) {
      Map<Option, String> options = new TreeMap<>();
      for (Option option : List.of(Option.TIMESTAMP_COLUMN, Option.TIMESTAMPS, Option.PATHS)) {
        if (connector.option(option).isPresent()) {
          options.put(option, withNewColumns(connector, option, level));
        }
      }
      if (connector.option(Option.KEY).isPresent() && level.isAtLeast(Level.V8)) {
        options.put(Option.KEY, withNewColumns(connector, Option.KEY, level));
      } else if (level.isAtLeast(Level.V8)) {
        options.putAll(AvroKeyNames.afterRename(connector, oldKey, renamed(oldKey)));
      }
      return new Connector(
              connector.id(), connector.kind(), connector.name(), newName, connector.options())
          .with(options);
    }
    if (!connector.tables().contains(oldName) || !oldName.equals(newName)) {
      throw new SqlException(
          SqlState.DEPENDENTS_EXIST,
          "cannot alter table %s because %s needs it as it is".formatted(oldName, connector));
    }
    // The stored values came from the database's column with the old name.
    return columns.isEmpty()
        ? connector
        : connector.with(
            Map.of(
                Option.PAST_FAULT,
                "a column of \"%s\" was dropped or renamed here".formatted(oldName)));
  }

  /** The option has columns' names, or entries that may begin with one and a colon. */
  private String withNewColumns(Connector connector, Option option, Level level) {
    boolean isName = option == Option.TIMESTAMP_COLUMN || option == Option.KEY;
    boolean isList = option != Option.TIMESTAMP_COLUMN;
    List<String> entries = new ArrayList<>();
    List<String> given =
        isList ? connector.list(option) : connector.option(option).stream().toList();
    List<String> named = given.stream().map(Renaming::columnOf).toList();
    boolean keepsDropped = !isName && level.isAtLeast(Level.V8);
    for (String entry : given) {
      int end = isName ? entry.length() : entry.indexOf(':');
      String column = end < 0 ? null : columns.get(entry.substring(0, end).strip());
      if (column == null) {
        // A column that comes to a dropped one's name with entries of its own keeps only those.
        if (!keepsDropped
            || (named.stream().map(columns::get).noneMatch(columnOf(entry)::equals)
                && !isDisplaced(columnOf(entry), connector))) {
          entries.add(entry);
        }
      } else if ((isName && Field.isDropped(column))
          || (isList && column.matches("(?s).*[,:].*"))) {
        throw new SqlException(
            SqlState.DEPENDENTS_EXIST,
            "the option %s of %s needs that column as it is"
                .formatted(option.sqlName(), connector));
      } else if (!Field.isDropped(column)) {
        entries.add(column + entry.substring(end));
      } else if (keepsDropped) {
        entries.add(
            successorOf(column, connector)
                .filter(name -> !named.contains(name))
                .filter(name -> !displaces(name, newColumns.indexOf(column), connector))
                .map(name -> name + entry.substring(end))
                .orElse(entry));
      }
    }
    return String.join(",", entries);
  }

  private static String columnOf(String entry) {
    return entry.substring(0, Math.max(0, entry.indexOf(':'))).strip();
  }

  /** Whether this is a dropped column's name, and now goes to one that does not stand for that. */
  private boolean isDisplaced(String name, Connector source) {
    return columns.containsValue(name)
        && FormerNames.of(source).reversed().stream()
            .filter(former -> former.name().equals(name))
            .limit(1)
            .anyMatch(former -> displaces(name, former.column(), source));
  }

  private boolean displaces(String name, int dropped, Connector source) {
    int column = newColumns.indexOf(name);
    return column < before.fields().size()
        && before instanceof Relation.Table table
        && FormerNames.displaces(source, table, column, name, dropped);
  }

  /** The column that has already taken a name which a dropped one once had. */
  private Optional<String> successorOf(String dropped, Connector source) {
    return FormerNames.of(source).stream()
        .filter(former -> former.column() == newColumns.indexOf(dropped))
        .map(FormerNames.Entry::name)
        .filter(newColumns::contains)
        .findFirst();
  }

  private List<Relation.PlainView.Input> inputs(List<Relation.PlainView.Input> inputs) {
    return inputs.stream()
        .map(input ->
            input.name().equals(oldName) ? input.renamed(newName, renamed(input.columns())) : input)
        .toList();
  }

  private List<String> renamed(List<String> names) {
    return names.stream().map(each -> columns.getOrDefault(each, each)).toList();
  }

  private UnmaskedRead unmasked(UnmaskedRead read) {
    return new UnmaskedRead(
        nameFor(read.author()), read.tables().stream().map(this::nameFor).toList());
  }

  private String nameFor(String name) {
    return name.equals(oldName) ? newName : name;
  }
}
