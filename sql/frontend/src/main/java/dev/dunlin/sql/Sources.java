package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.grammar.SqlParser.CursorOptionContext;
import dev.dunlin.sql.grammar.SqlParser.DeclareContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.SourceContext;
import dev.dunlin.sql.grammar.SqlParser.SubscribeContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Range;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Binds the statements that give rows, and cursors over them. */
final class Sources {
  private Sources() {}

  static Statement.Select select(QueryContext node, Binding binding) {
    binding.beginRead();
    return new Statement.Select(QueryBinder.bind(node, Scope.EMPTY, binding).query(binding));
  }

  private static Expr where(SubscribeContext node, Relation shown, Binding binding) {
    if (node.where() == null) {
      return Ops.TRUE;
    }
    Range range =
        Range.of(shown, Names.of(node.name().getStop()), new Expr.ReadVersion(), binding.symbols())
            .withoutHidden();
    List<Expr> written =
        binding.lasting(
            "the WHERE of a SUBSCRIBE",
            () ->
                new ExpressionBinder(binding, Scope.EMPTY.with(List.of(range)), "WHERE")
                    .conjuncts(node.where()));
    return Flow.of(binding.symbols(), shown.scan(), Named.values(range.columns()))
        .lower(Ops.and(written));
  }

  /**
   * Binding relies on precisions and on NOT NULL, which a migration or a replace may loosen under
   * the subscriber. So the condition for its changes is bound as if that had happened.
   */
  private static Expr lastingWhere(SubscribeContext node, Relation shown, Binding binding) {
    List<Field> widest =
        shown.fields().stream()
            .map(field -> new Field(field.name(), field.type().widest(), true))
            .toList();
    Expr where =
        where(
            node,
            new Relation.Table(shown.id(), shown.name(), widest, List.of(), List.of()),
            binding);
    if ((node.AFTER() != null || node.WITHOUT() != null)
        && !Statement.Subscribe.isResumable(shown, where)) {
      throw Errors.unsupported(
              node.where(), "a WHERE on other columns than the key, with no snapshot,")
          .withDetail(
              "Start from a snapshot, or subscribe to a materialized view with this WHERE.");
    }
    return where;
  }

  static Statement.Subscribe subscribe(SubscribeContext node, Binding binding) {
    Relation live = binding.relation(node.name());
    Violations.checkStored(live);
    boolean showsCause = node.label() != null;
    if (showsCause && !Names.of(node.label()).equals("cause")) {
      throw Errors.syntax(
          node.label(),
          "SUBSCRIBE has no option %s, only cause".formatted(Errors.quote(Names.of(node.label()))));
    }
    Optional<Long> after = after(node, binding);
    Relation relation = after.map(version -> binding.catalog().asOf(live, version)).orElse(live);
    Expr where = where(node, DroppedColumns.hiddenIn(relation), binding);
    Expr lasting = lastingWhere(node, DroppedColumns.hiddenIn(relation), binding);
    List<String> names =
        new SearchPath(binding.context().wholeSearchPath(), binding.catalog())
            .triedFor(node.name(), relation.name());
    if (node.AFTER() == null) {
      return new Statement.Subscribe(
          relation,
          OptionalLong.empty(),
          node.WITHOUT() == null,
          showsCause,
          lasting,
          where,
          names);
    }
    return new Statement.Subscribe(
        relation, OptionalLong.of(after.orElse(0L)), false, showsCause, lasting, where, names);
  }

  /** Empty also while the version is a parameter with no value. */
  private static Optional<Long> after(SubscribeContext node, Binding binding) {
    if (node.AFTER() == null) {
      return Optional.empty();
    }
    Expr written = new ExpressionBinder(binding, Scope.EMPTY, "AFTER").bind(node.operand());
    if (written instanceof Expr.Literal literal && literal.cell() == null) {
      throw Errors.at(node.operand(), SqlState.INVALID_PARAMETER, "AFTER must not be null");
    }
    return QueryBinder.count(written, node.operand(), "AFTER", SqlState.INVALID_PARAMETER, binding);
  }

  static Statement underCursorIfAny(@Nullable DeclareContext node, Statement.Source rows) {
    if (node == null) {
      return rows;
    }
    checkOptions(node);
    return new Statement.Declare(Names.of(node.identifier()), rows, node.WITH() != null);
  }

  private static void checkOptions(DeclareContext node) {
    for (CursorOptionContext option : node.cursorOption()) {
      switch (Names.words(option)) {
        case "no scroll", "insensitive", "asensitive" -> {}
        case "scroll", "binary" ->
            throw Errors.unsupported(option, "a " + Names.keyword(option.getStart()) + " cursor");
        default -> throw Errors.unexpected(option.getStop());
      }
    }
  }

  static Statement declare(DeclareContext node, Binding binding) {
    checkOptions(node);
    SourceContext source = node.source();
    return new Statement.Declare(
        Names.of(node.identifier()),
        source.query() != null
            ? select(source.query(), binding)
            : subscribe(source.subscribe(), binding),
        node.WITH() != null);
  }
}
