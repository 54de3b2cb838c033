package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.grammar.SqlParser.ConnectorContext;
import dev.dunlin.sql.grammar.SqlParser.ConnectorOptionsContext;
import dev.dunlin.sql.grammar.SqlParser.StringContext;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/**
 * Binds the statements on subscriptions. It reads their clauses from plain tokens, so that no
 * syntax error repeats a password.
 */
final class SubscriptionBinder {
  private static final Connector.Kind KIND = Connector.Kind.SUBSCRIPTION;

  private final List<ParseTree> tokens;
  private int at;

  private SubscriptionBinder(ConnectorOptionsContext node) {
    tokens = ConnectorBinder.children(node);
  }

  static ConnectorChange bind(ConnectorContext node, String name, Catalog catalog) {
    SubscriptionBinder clauses = new SubscriptionBinder(node.connectorOptions());
    if (node.ALTER() != null) {
      Map<Option, String> options = clauses.alteration();
      return new ConnectorChange.Alter(
          KIND, name, catalog.connectors().require(KIND, name).id(), options);
    }
    return new ConnectorChange.Create(
        new Connector(0, KIND, name, "", clauses.creation()), node.ifNotExists() != null);
  }

  private Map<Option, String> creation() {
    Map<Option, String> options = new TreeMap<>();
    if (takes("connection")) {
      options.putAll(connection());
      if (takes("publication") && next() instanceof TerminalNode publication) {
        options.put(Option.PUBLICATION, Names.of(publication.getSymbol()));
        if (takes(",")) {
          throw SqlException.notSupported("a subscription to several publications")
              .withDetail("Publish all the tables in one.");
        }
        if (takes("with")) {
          options.putAll(rest(true));
        }
        return ended(options);
      }
    }
    throw malformed();
  }

  private Map<Option, String> alteration() {
    if (takes("connection")) {
      return ended(connection());
    } else if (takes("enable")) {
      return ended(Map.of(Option.PAUSED, "false"));
    } else if (takes("disable")) {
      return ended(Map.of(Option.PAUSED, "true"));
    } else if (takes("set")) {
      return rest(false);
    } else if (takes("refresh") && takes("publication")) {
      return ended(Map.of(Option.REFRESH, "true"));
    }
    throw malformed();
  }

  private Map<Option, String> connection() {
    if (next() instanceof StringContext text) {
      return Map.of(
          Option.CONNECTION_STRING, Option.CONNECTION_STRING.checked(Literals.string(text)));
    }
    throw malformed();
  }

  private Map<Option, String> rest(boolean creates) {
    List<ParseTree> list = tokens.subList(at, tokens.size());
    at = tokens.size();
    return ConnectorBinder.options(list, Option.offered(KIND, creates));
  }

  private Map<Option, String> ended(Map<Option, String> options) {
    if (at < tokens.size()) {
      throw malformed();
    }
    return options;
  }

  private boolean takes(String word) {
    boolean isNext = at < tokens.size() && tokens.get(at).getText().equalsIgnoreCase(word);
    at += isNext ? 1 : 0;
    return isNext;
  }

  private ParseTree next() {
    if (at == tokens.size()) {
      throw malformed();
    }
    return tokens.get(at++);
  }

  private static SqlException malformed() {
    return new SqlException(SqlState.SYNTAX_ERROR, "syntax error in the subscription")
        .withDetail(
            "CREATE takes CONNECTION '...' PUBLICATION name. ALTER takes CONNECTION '...', ENABLE, DISABLE, REFRESH PUBLICATION or SET (name = 'value').");
  }
}
