package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.AssignmentContext;
import dev.dunlin.sql.grammar.SqlParser.AssignmentsContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.OnConflictContext;
import dev.dunlin.sql.grammar.SqlParser.WriteContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.Outputs;
import dev.dunlin.sql.query.Range;
import dev.dunlin.sql.query.RowSearch;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Binds one INSERT, UPDATE, DELETE or TRUNCATE. */
final class WriteBinder {
  private final WriteContext node;
  private final Binding binding;
  private final Symbols symbols;
  private final Relation.Table table;
  private final Expr version;
  private final Range stored;

  /** The items of a FROM or a USING. */
  private List<Range> joined = List.of();

  /** Whether the statement lists only one row or key. */
  private boolean listsOneRow;

  WriteBinder(WriteContext node, Binding binding) {
    this.node = node;
    this.binding = binding;
    symbols = binding.symbols();
    table = TableColumns.target(node.name(), binding);
    version = symbols.fresh(Type.BIGINT);
    String alias =
        node.identifier() == null ? Names.of(node.name().getStop()) : Names.of(node.identifier());
    stored =
        Range.of(table, alias, version, symbols)
            .in(
                node.identifier() == null
                    ? binding.catalog().access().schemas().schemaOf(table.name())
                    : "");
  }

  Statement bind() {
    if (node.INSERT() != null || node.UPDATE() != null) {
      TableSettings.checkSessionZone(table);
    }
    if (node.INSERT() != null) {
      WrittenRows rows = WrittenRows.inserted(node, table, binding);
      listsOneRow = WrittenRows.listOf(node).filter(values -> values.row(1) == null).isPresent();
      return write(Statement.Verb.INSERT, insert(rows.known()), rows);
    }
    if (node.TRUNCATE() != null) {
      Errors.refuse(node.rest(), "TRUNCATE of several tables");
      if (table.options().revision().isPresent()) {
        throw Errors.unsupported(node, "TRUNCATE of a table with a revision column")
            .withDetail(
                "DELETE removes its rows and keeps their revisions. DROP TABLE forgets both.");
      }
    }
    RowSearch search = new RowSearch(table, stored.withoutHidden(), node, binding);
    joined = search.scope().ranges().subList(1, search.scope().ranges().size());
    Optional<Batch> keys = search.pinnedKeys();
    listsOneRow = keys.filter(pinned -> pinned.size() <= 1).isPresent();
    if (node.UPDATE() == null) {
      Statement.Verb verb = deleteVerb();
      Optional<Batch> revised =
          keys.flatMap(pinned -> RevisedDeletes.of(search.ownCondition(), pinned, table));
      if (revised.isPresent()) {
        return write(verb, new Mutation.Put(revised.get()), WrittenRows.of(revised.get()));
      }
      Expr condition = search.condition();
      WrittenRows rows = rowsOf(search, keys);
      return write(
          verb, new Mutation.Delete(rows.known(), condition, search.argumentCount()), rows);
    }
    List<Expr> newRow =
        newRow(
            node.assignments(),
            search.scope(),
            search::lower,
            Ops.identity(table.types()),
            (place, value) -> isPinnedTo(keys, place, value));
    Expr condition = search.condition();
    WrittenRows rows = rowsOf(search, keys);
    return write(Statement.Verb.UPDATE, new Mutation.Update(rows.known(), condition, newRow), rows);
  }

  Statement.Write bindTarget(Function<Relation.Table, Optional<Statement.Returning>> known) {
    Statement.Verb verb =
        node.INSERT() != null
            ? Statement.Verb.INSERT
            : node.UPDATE() != null ? Statement.Verb.UPDATE : deleteVerb();
    Mutation nothing = new Mutation.Insert(Batch.empty(table.types()), false);
    return new Statement.Write(
        verb, table, nothing, Optional.empty(), known.apply(table).or(this::returning));
  }

  private Statement.Verb deleteVerb() {
    return node.DELETE() != null ? Statement.Verb.DELETE : Statement.Verb.TRUNCATE;
  }

  private WrittenRows rowsOf(RowSearch search, Optional<Batch> keys) {
    return keys.filter(_ -> search.argumentCount() == 0)
        .map(WrittenRows::of)
        .orElseGet(() -> WrittenRows.of(search.rows(), table, binding));
  }

  private Statement write(Statement.Verb verb, Mutation mutation, WrittenRows rows) {
    checkMissesNoOwnRows(rows);
    return new Statement.Write(verb, table, mutation, rows.query(), returning());
  }

  /** In PostgreSQL a volatile function sees the rows written so far. Here all read one version. */
  private void checkMissesNoOwnRows(WrittenRows rows) {
    if (binding.plainViews().isReadByVolatile(table)
        && !binding.isDescribing()
        && !listsOneRow
        && !rows.areAtMostOne(binding.catalog())) {
      throw Errors.unsupported(
              node, "a write of several rows with a volatile function that reads their table")
          .withDetail(
              "Write one row at a time. Or declare the function STABLE, if it need not see the statement's rows.");
    }
  }

  /** Whether every key has this value already, as in {@code SET id = 7 WHERE id = 7}. */
  private boolean isPinnedTo(Optional<Batch> keys, int place, Expr value) {
    if (!Symbols.isConstant(value)) {
      return false;
    }
    Optional<Expr.Literal> literal = binding.evaluate(value);
    return literal.isEmpty()
        || (keys.isPresent()
            && IntStream.range(0, keys.get().size())
                .allMatch(row ->
                    Objects.equals(keys.get().column(place).cell(row), literal.get().cell())));
  }

  private Mutation insert(Batch rows) {
    OnConflictContext conflict = node.onConflict();
    if (conflict == null) {
      return new Mutation.Insert(rows, false);
    }
    checkTarget(conflict);
    if (conflict.NOTHING() != null) {
      return new Mutation.Insert(rows, true);
    }
    Range proposed = Range.of(table, "excluded", version, symbols).withoutHidden();
    Scope scope = Scope.EMPTY.with(List.of(stored.withoutHidden(), proposed));
    Flow both = rowOf(Named.values(scope.columns()));
    List<Expr> proposedRow = both.lower(Named.values(proposed.columns()));
    List<Expr> unassigned = new ArrayList<>(Ops.identity(table.types()));
    table.options().revision().ifPresent(place -> unassigned.set(place, proposedRow.get(place)));
    List<Expr> newRow =
        newRow(
            conflict.assignments(),
            scope,
            both::lower,
            unassigned,
            (place, value) -> value.equals(proposedRow.get(place)));
    List<Expr> where = new ExpressionBinder(binding, scope, "WHERE").conjuncts(conflict.where());
    return new Mutation.Upsert(rows, Ops.and(both.lower(where)), newRow);
  }

  private void checkTarget(OnConflictContext conflict) {
    Errors.refuse(conflict.indexPredicate(), "WHERE in the target of ON CONFLICT");
    if (conflict.names() != null) {
      Set<Integer> named = new HashSet<>();
      conflict.names().identifier().forEach(name -> named.add(TableColumns.place(table, name)));
      if (!named.equals(Set.copyOf(table.primaryKey()))) {
        throw Errors.at(
            conflict.names(),
            Errors.INVALID_COLUMN_REFERENCE,
            "there is no unique or exclusion constraint matching the ON CONFLICT specification");
      }
    } else if (conflict.identifier() != null) {
      String key = binding.searchPath().bareName(table.name()) + "_pkey";
      if (table.key().isEmpty() || !Names.of(conflict.identifier()).equals(key)) {
        throw Errors.at(
                conflict.identifier(),
                Errors.UNDEFINED_OBJECT,
                "constraint "
                    + Errors.quote(Names.of(conflict.identifier()))
                    + " for table "
                    + Errors.quote(table.name())
                    + " does not exist")
            .withDetail("The primary key is named " + Errors.quote(key) + ".");
      }
    } else if (conflict.UPDATE() != null) {
      throw Errors.syntax(
          conflict, "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
  }

  /** The row after a SET. {@code keepsKey} knows other ways to leave a key column as it is. */
  private List<Expr> newRow(
      AssignmentsContext clause,
      Scope scope,
      UnaryOperator<Expr> lower,
      List<Expr> unassigned,
      BiPredicate<Integer, Expr> keepsKey) {
    ExpressionBinder binder = new ExpressionBinder(binding, scope, "UPDATE");
    List<Expr> row = new ArrayList<>(unassigned);
    Set<Integer> assigned = new HashSet<>();
    for (AssignmentContext assignment : clause.assignment()) {
      Errors.refuse(assignment.subquery(), "a subquery for several columns in SET");
      Errors.refuse(assignment.part(0), "an assignment to a part of an array");
      boolean single = assignment.names() == null;
      List<IdentifierContext> names =
          single ? List.of(assignment.identifier()) : assignment.names().identifier();
      List<ExpressionContext> values =
          single ? List.of(assignment.expression()) : assignment.row().expression();
      if (names.size() != values.size()) {
        throw Errors.syntax(assignment.row(), "number of columns does not match number of values");
      }
      for (int given = 0; given < names.size(); given++) {
        IdentifierContext name = names.get(given);
        String shown = Errors.quote(Names.of(name));
        int place = TableColumns.place(table, name);
        if (!assigned.add(place)) {
          throw Errors.syntax(name, "multiple assignments to same column " + shown);
        }
        Expr value =
            lower.apply(TableColumns.value(values.get(given), table, place, binder, binding));
        if (Defaults.isNewUuid(value, binding)) {
          throw Errors.unsupported(values.get(given), "gen_random_uuid() in SET");
        }
        if (Defaults.isNewIdentity(value, binding)) {
          throw Errors.unsupported(
              values.get(given), "DEFAULT in SET, for a serial or identity column");
        }
        IdentityBinder.checkMayGive(table, place, name, binding);
        if (!table.primaryKey().contains(place)) {
          row.set(place, value);
        } else if (!value.equals(row.get(place)) && !keepsKey.test(place, value)) {
          throw Errors.unsupported(name, "changing the primary key column " + shown)
              .withDetail("Delete the row, and insert it with its new key.");
        }
      }
    }
    return List.copyOf(row);
  }

  private Optional<Statement.Returning> returning() {
    if (node.items() == null) {
      return Optional.empty();
    }
    binding.context().beginReturning();
    Scope scope = Scope.EMPTY.with(Lists.concat(List.of(stored), joined));
    List<Named> outputs =
        Outputs.bind(node.items(), new ExpressionBinder(binding, scope, "RETURNING"));
    List<Expr> written = new ArrayList<>(Named.values(stored.columns()));
    written.add(version);
    for (Named output : outputs) {
      if (!binding.symbols().hasSubquery(output.value())
          && !written.containsAll(Symbols.in(output.value()))) {
        throw Errors.unsupported(node.items(), "RETURNING a column of FROM or USING");
      }
    }
    List<Expr> columns = rowOf(written).lower(Outputs.typed(outputs, binding));
    List<Field> fields =
        IntStream.range(0, columns.size())
            .mapToObj(
                place -> new Field(outputs.get(place).name(), columns.get(place).type(), true))
            .toList();
    return Optional.of(new Statement.Returning(fields, columns));
  }

  /** A flow that only says where in a row these symbols are. */
  private Flow rowOf(List<Expr> held) {
    return Flow.of(symbols, new Rel.Values(Ops.types(held), List.of()), held);
  }
}
