package dev.dunlin.sql;

import dev.dunlin.core.Interval;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Intervals;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.BeginContext;
import dev.dunlin.sql.grammar.SqlParser.EndContext;
import dev.dunlin.sql.grammar.SqlParser.ExecuteContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.FetchContext;
import dev.dunlin.sql.grammar.SqlParser.LockContext;
import dev.dunlin.sql.grammar.SqlParser.PrepareContext;
import dev.dunlin.sql.grammar.SqlParser.RefreshContext;
import dev.dunlin.sql.grammar.SqlParser.ReleaseContext;
import dev.dunlin.sql.grammar.SqlParser.SavepointContext;
import dev.dunlin.sql.grammar.SqlParser.SessionContext;
import dev.dunlin.sql.grammar.SqlParser.SetContext;
import dev.dunlin.sql.grammar.SqlParser.SetTransactionContext;
import dev.dunlin.sql.grammar.SqlParser.ShowOrResetContext;
import dev.dunlin.sql.grammar.SqlParser.StatementContext;
import dev.dunlin.sql.grammar.SqlParser.TransactionModeContext;
import dev.dunlin.sql.grammar.SqlParser.TransactionModesContext;
import dev.dunlin.sql.grammar.SqlParser.TypeContext;
import dev.dunlin.sql.grammar.SqlParser.UnlistenContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds the statements that concern only a session: its settings, transaction and cursors. */
final class SessionStatements {
  private SessionStatements() {}

  static Statement bind(SessionContext node) {
    return switch (node) {
      case SetContext set -> set(set);
      case SetTransactionContext set ->
          new Statement.SetTransaction(modes(set.transactionModes()), set.SESSION() != null);
      case ShowOrResetContext named ->
          named.SHOW() != null
              ? new Statement.Show(setting(named))
              : new Statement.Reset(setting(named));
      case BeginContext begin ->
          new Statement.Begin(modes(begin.transactionModes()), begin.START() != null);
      case UnlistenContext _ -> new Statement.NothingToDo("UNLISTEN");
      case EndContext end -> end(end);
      case SavepointContext point ->
          point.RELEASE() == null
              ? new Statement.Savepoint(Names.of(point.identifier()))
              : new Statement.Release(Names.of(point.identifier()));
      case FetchContext fetch ->
          new Statement.Fetch(Names.of(fetch.cursor), count(fetch), fetch.MOVE() != null);
      case ReleaseContext release -> {
        Optional<String> name = Optional.ofNullable(release.identifier()).map(Names::of);
        yield release.CLOSE() != null ? new Statement.Close(name) : new Statement.Deallocate(name);
      }
      default ->
          switch (Names.keyword(node.getStop())) {
            case "TEMPORARY" -> new Statement.Discard("TEMP");
            case "ALL", "PLANS", "SEQUENCES", "TEMP" ->
                new Statement.Discard(Names.keyword(node.getStop()));
            default -> throw Errors.unexpected(node.getStop());
          };
    };
  }

  /** A materialized view is always up to date. */
  static Statement refresh(RefreshContext node, Binding binding) {
    if (binding.relation(node.name()).kind() != Relation.Kind.MATERIALIZED_VIEW) {
      throw Errors.unsupported(node.name(), "REFRESH of what is not a materialized view");
    }
    return new Statement.NothingToDo("REFRESH MATERIALIZED VIEW");
  }

  /** pg_dump asks for the weakest lock. It holds up nothing here, and a read fails after a DROP. */
  static Statement lock(LockContext node, Binding binding) {
    if (!node.how.stream()
        .map(Names::of)
        .collect(Collectors.joining(" "))
        .matches("access share mode( nowait)?")) {
      throw Errors.unsupported(node, "LOCK");
    }
    node.name().forEach(binding::relation);
    return new Statement.NothingToDo("LOCK TABLE");
  }

  static Statement prepare(PrepareContext node) {
    StatementContext inner = node.statement();
    if (inner.query() == null && inner.write() == null) {
      throw Errors.unexpected(inner.getStart());
    }
    return new Statement.Prepare(
        Names.of(node.identifier()),
        node.type().stream().map(SessionStatements::parameterType).toList(),
        new ParsedStatement(inner));
  }

  /** As in the protocol, an OID is an integer. pg_dump declares one. */
  private static Type parameterType(TypeContext type) {
    return type.array == null && TypeNames.internalName(type.scalarType()).equals("oid")
        ? Type.INTEGER
        : TypeNames.of(type);
  }

  static Statement execute(ExecuteContext node, Binding binding) {
    ExpressionBinder binder = new ExpressionBinder(binding, Scope.EMPTY, "EXECUTE parameters");
    List<Expr.Literal> arguments = new ArrayList<>();
    for (ExpressionContext argument :
        node.row() == null ? List.<ExpressionContext>of() : node.row().expression()) {
      Expr value = binder.bind(argument);
      if (!Symbols.isConstant(value)) {
        throw Errors.unsupported(argument, "a subquery in EXECUTE");
      }
      arguments.add(binding.evaluate(value).orElse(new Expr.Literal(value.type(), null)));
    }
    return new Statement.Execute(Names.of(node.identifier()), arguments);
  }

  private static Statement set(SetContext node) {
    String name;
    if (node.name() != null) {
      name = Names.dotted(node.name()).toLowerCase(Locale.ROOT);
    } else if (node.ROLE() != null) {
      name = "role";
    } else if (node.ZONE() != null) {
      name = "timezone";
    } else {
      name = node.NAMES() != null ? "client_encoding" : "search_path";
    }
    if (node.INTERVAL() != null) {
      Interval east = (Interval) TextFormat.parse(Type.INTERVAL, Literals.string(node.string()));
      return new Statement.SetSetting(
          name,
          Optional.of(Double.toString(Intervals.length(east).doubleValue() / Timestamps.HOUR)),
          node.LOCAL() != null);
    }
    int last = node.getStop().getType();
    boolean toDefault =
        node.optionValue().size() == 1
            && (last == SqlLexer.DEFAULT || (last == SqlLexer.LOCAL && node.ZONE() != null));
    String value =
        node.optionValue().stream()
            .map(Literals::option)
            .map(each -> name.equals("search_path") ? Names.quoteIfNeeded(each) : each)
            .collect(Collectors.joining(", "));
    return new Statement.SetSetting(
        name, toDefault ? Optional.empty() : Optional.of(value), node.LOCAL() != null);
  }

  private static Optional<String> setting(ShowOrResetContext node) {
    if (node.ALL() != null) {
      return Optional.empty();
    }
    if (node.name() != null) {
      return Optional.of(Names.dotted(node.name()).toLowerCase(Locale.ROOT));
    }
    return Optional.of(node.ZONE() != null ? "timezone" : "transaction_isolation");
  }

  private static Statement.TransactionModes modes(@Nullable TransactionModesContext node) {
    Optional<String> isolation = Optional.empty();
    Optional<Boolean> readOnly = Optional.empty();
    for (TransactionModeContext mode :
        node == null ? List.<TransactionModeContext>of() : node.transactionMode()) {
      if (mode.isolation() != null) {
        isolation = Optional.of(Names.words(mode.isolation()));
      } else if (mode.READ() != null) {
        readOnly = Optional.of(mode.ONLY() != null);
      }
    }
    return new Statement.TransactionModes(isolation, readOnly);
  }

  private static Statement end(EndContext node) {
    if (node.TO() != null) {
      if (node.ROLLBACK() == null) {
        throw Errors.unexpected(node.TO().getSymbol());
      }
      return new Statement.RollbackTo(Names.of(node.identifier()));
    }
    if (node.NO() == null) {
      Errors.refuse(node.CHAIN(), "AND CHAIN");
    }
    return node.COMMIT() != null || node.END() != null
        ? new Statement.Commit()
        : new Statement.Rollback();
  }

  private static long count(FetchContext node) {
    if (node.direction != null && !Names.of(node.direction).equals("forward")) {
      throw Errors.unsupported(node.direction, "FETCH " + Names.keyword(node.direction.getStart()));
    }
    if (node.INTEGER() == null) {
      return node.ALL() != null ? Long.MAX_VALUE : 1;
    }
    long count = Literals.count(node.INTEGER());
    if (node.minus != null || count == 0) {
      throw Errors.unsupported(node, "a FETCH that does not go forward");
    }
    return count;
  }
}
