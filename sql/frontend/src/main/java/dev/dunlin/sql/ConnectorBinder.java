package dev.dunlin.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Destination;
import dev.dunlin.plan.connect.HistoryTables;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.grammar.SqlParser.ConnectorContext;
import dev.dunlin.sql.grammar.SqlParser.ConnectorOptionsContext;
import dev.dunlin.sql.grammar.SqlParser.StringContext;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Binds the statements on sources and sinks. */
final class ConnectorBinder {
  private static final int NAME_BYTES_MAX = 63 - "_rejects".length();

  private ConnectorBinder() {}

  static ConnectorChange bind(ConnectorContext node, SearchPath path) {
    Catalog catalog = path.catalog();
    Connector.Kind kind =
        node.SUBSCRIPTION() != null
            ? Connector.Kind.SUBSCRIPTION
            : node.SOURCE() != null ? Connector.Kind.SOURCE : Connector.Kind.SINK;
    String name = Names.inPublicSchema(node.name(0));
    if (node.DROP() != null) {
      return new ConnectorChange.Drop(kind, name, node.EXISTS() != null);
    }
    if (name.getBytes(UTF_8).length > NAME_BYTES_MAX) {
      throw new SqlException(
          Errors.NAME_TOO_LONG,
          "the name of a %s may have at most %d bytes".formatted(kind.word(), NAME_BYTES_MAX));
    }
    if (kind == Connector.Kind.SUBSCRIPTION) {
      return SubscriptionBinder.bind(node, name, catalog);
    }
    if (node.name().size() == 3) {
      return history(node, name, path);
    }
    List<ParseTree> tokens = children(node.connectorOptions());
    boolean creates = node.CREATE() != null;
    Destination destination =
        kind != Connector.Kind.SINK
            ? Destination.KAFKA
            : creates
                ? destinationOf(tokens)
                : Destination.of(catalog.connectors().require(kind, name).options());
    Map<Option, String> options =
        options(
            tokens,
            kind == Connector.Kind.SINK
                ? destination.offered(creates)
                : Option.offered(kind, creates));
    if (node.ALTER() != null) {
      return new ConnectorChange.Alter(
          kind, name, catalog.connectors().require(kind, name).id(), options);
    }
    Connector connector = new Connector(0, kind, name, path.ofExisting(node.name(1)), options);
    for (Option needed : destination.required()) {
      if (connector.option(needed).isEmpty()) {
        throw needed.invalid("It is required.");
      }
    }
    return new ConnectorChange.Create(connector, node.ifNotExists() != null);
  }

  private static ConnectorChange history(ConnectorContext node, String name, SearchPath path) {
    Map<Option, String> options = new TreeMap<>();
    if (node.WITH() != null) {
      options(children(node.connectorOptions()), Destination.HISTORY.offered(true))
          .forEach(
              (option, length) -> options.put(option, Long.toString(TableSettings.micros(length))));
    }
    String table = path.ofNew(node.name(2));
    int bytesMax = 63 - HistoryTables.STATE_SUFFIX.length();
    if (path.bareName(table).getBytes(UTF_8).length > bytesMax) {
      throw new SqlException(
          Errors.NAME_TOO_LONG,
          "the name of a history may have at most %d bytes".formatted(bytesMax));
    }
    options.put(Option.INTO, table);
    return new ConnectorChange.Create(
        new Connector(0, Connector.Kind.SINK, name, path.ofExisting(node.name(1)), options),
        node.ifNotExists() != null);
  }

  private static Destination destinationOf(List<ParseTree> tokens) {
    return Destination.of(
        options(
            tokens,
            Stream.of(Destination.values())
                .flatMap(any -> any.offered(true).stream())
                .distinct()
                .toList()));
  }

  static List<ParseTree> children(ConnectorOptionsContext node) {
    return node.children == null ? List.of() : node.children;
  }

  /** Its errors have no position, since a client would then print a line with a secret. */
  static Map<Option, String> options(List<ParseTree> tokens, List<Option> offered) {
    // A parenthesis, and then for each option its name, =, its value, and a comma or parenthesis.
    int count = tokens.size();
    if (count < 5 || count % 4 != 1 || !tokens.get(0).getText().equals("(")) {
      throw malformed();
    }
    Map<Option, String> options = new TreeMap<>();
    for (int at = 1; at < count; at += 4) {
      if (!(tokens.get(at) instanceof TerminalNode name
          && tokens.get(at + 1).getText().equals("=")
          && tokens.get(at + 2) instanceof StringContext value
          && tokens.get(at + 3).getText().equals(at + 4 == count ? ")" : ","))) {
        throw malformed();
      }
      Option option = find(Names.of(name.getSymbol()), offered);
      if (options.put(option, option.checked(Literals.string(value))) != null) {
        throw option.invalid("It is given more than once.");
      }
    }
    return options;
  }

  private static Option find(String name, List<Option> offered) {
    return offered.stream()
        .filter(option -> option.sqlName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            SqlException.notSupported("in this statement, the option " + Errors.quote(name))
                .withDetail(
                    offered.stream()
                        .map(Option::sqlName)
                        .collect(Collectors.joining(", ", "The options are: ", "."))));
  }

  private static SqlException malformed() {
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error in the options")
        .withDetail("Write them as (name = 'value', ...), with each value in single quotes.");
  }
}
