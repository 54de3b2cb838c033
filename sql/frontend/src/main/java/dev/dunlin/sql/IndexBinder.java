package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.RowMask;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.CreateIndexContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.IndexTermContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.relational.FailingConstants;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.Tokens;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Binds CREATE INDEX. An index keeps the text {@code SELECT terms FROM relation WHERE predicate},
 * so it follows renames and replaces as a view does.
 */
final class IndexBinder {
  private static final int TERMS_MAX = 32;
  private static final Set<String> METHODS = Set.of("btree", "hash", "brin");

  private IndexBinder() {}

  static Definition.Create bind(CreateIndexContext node, Binding binding) {
    if (node.UNIQUE() != null) {
      throw Errors.unsupported(node, "CREATE UNIQUE INDEX")
          .withDetail("Only a primary key is enforced. For lookups, leave out UNIQUE.");
    }
    String method = node.method == null ? "btree" : Names.of(node.method);
    if (!METHODS.contains(method)) {
      throw Errors.unsupported(node.method, "an index USING " + method);
    }
    Relation target = binding.relation(node.name());
    if (target instanceof Relation.PlainView) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot create index on relation " + Errors.quote(target.name()))
          .withDetail("A plain view holds no rows.");
    }
    Limits.checkSize(node.indexTerm().size(), TERMS_MAX, "an index", "columns");
    if (node.names() != null) {
      checkIncluded(node, target);
    }
    String name =
        node.index == null
            ? freeName(node, target, binding.searchPath())
            : binding.searchPath().beside(target.name(), Names.of(node.index));
    String sql =
        "SELECT "
            + node.indexTerm().stream()
                .map(term -> text(term.operand()))
                .collect(Collectors.joining(", "))
            + " FROM "
            + text(node.name())
            + (node.where() == null ? "" : " " + text(node.where()));
    binding.storeIn("an index");
    binding.plainViews().define(name);
    Rel rows;
    try {
      rows =
          QueryBinder.bind(StatementParser.parse(Tokens.of(sql)).query(), Scope.EMPTY, binding)
              .table(binding)
              .shown();
    } catch (SqlException error) {
      // Its position is in the other text.
      throw new SqlException(error.state(), String.valueOf(error.getMessage()))
          .withDetail(error.detail());
    }
    FailingConstants.refuseIn(rows);
    Relation.View.Text text =
        new Relation.View.Text(
            sql,
            SessionZone.current(),
            binding.plainViews().inputs(),
            binding.plainViews().expanded());
    return new Definition.Create(
        view(name, rows, !method.equals("hash"), text, binding.catalog().level()),
        node.ifNotExists() != null);
  }

  /** An index, from what its text has been bound to. */
  static Relation.View view(
      String name, Rel bound, boolean isOrdered, Relation.View.Text text, Level level) {
    List<Expr> terms = new ArrayList<>(Ops.identity(bound.types()));
    List<Expr> predicate = new ArrayList<>();
    Rel step = bound;
    while (!(step instanceof Rel.Scan source)) {
      switch (step) {
        case Rel.Filter filter -> predicate.addAll(Ops.conjuncts(filter.condition()));
        case Rel.Project project -> {
          // Nobody reads an index but in place of its relation, and so under that one's mask.
          List<Expr> columns = project.columns().stream().map(RowMask::unmasked).toList();
          terms.replaceAll(term -> term.through(columns));
          predicate.replaceAll(conjunct -> conjunct.through(columns));
        }
        default ->
            throw SqlException.notSupported(
                "a subquery, an aggregate or a window function in an index");
      }
      step = Rels.inputs(step).getFirst();
    }
    Index index = new Index(terms.stream().distinct().toList(), List.copyOf(predicate), isOrdered);
    Rel query = TextGrowth.limit(index.query(source));
    List<Field> fields = new ArrayList<>();
    query
        .types()
        .forEach(type -> fields.add(new Field("column" + (fields.size() + 1), type, true)));
    return new Relation.View(
            Relation.UNASSIGNED,
            name,
            List.copyOf(fields),
            Optional.empty(),
            text.withZoneRulesOf(query).with(index),
            query)
        .withPlanVersion(level.planVersion());
  }

  /** An index has all columns anyway. */
  private static void checkIncluded(CreateIndexContext node, Relation target) {
    if (!Names.keyword(node.include).equals("INCLUDE")) {
      throw Errors.unexpected(node.include);
    }
    for (IdentifierContext column : node.names().identifier()) {
      if (target.fields().stream().map(Field::name).noneMatch(Names.of(column)::equals)) {
        throw Errors.at(
            column,
            SqlState.UNDEFINED_COLUMN,
            "column " + Errors.quote(Names.of(column)) + " does not exist");
      }
    }
  }

  /** As PostgreSQL names it: after the relation and the columns, with a number if that is taken. */
  private static String freeName(CreateIndexContext node, Relation target, SearchPath path) {
    StringJoiner words = new StringJoiner("_").add(path.bareName(target.name()));
    for (IndexTermContext term : node.indexTerm()) {
      words.add(
          switch (term.operand()) {
            case ColumnContext column -> Names.of(column.getStop());
            case CallContext call -> Names.of(call.functionName().getStop());
            default -> "expr";
          });
    }
    for (int number = 0; ; number++) {
      String stem = words.toString();
      String end = number == 0 ? "_idx" : "_idx" + number;
      while ((stem + end).getBytes(StandardCharsets.UTF_8).length > Limits.NAME_BYTES_MAX) {
        stem = stem.substring(0, stem.offsetByCodePoints(stem.length(), -1));
      }
      String name = path.beside(target.name(), stem + end);
      if (path.catalog().find(name).isEmpty()) {
        return name;
      }
    }
  }

  private static String text(ParserRuleContext node) {
    return Tokens.text(node.getStart(), node.getStop());
  }
}
