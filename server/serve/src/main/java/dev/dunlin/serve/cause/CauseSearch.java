package dev.dunlin.serve.cause;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.TimeBounds;
import dev.dunlin.operators.Faults;
import dev.dunlin.operators.rewrite.ErrorExprs;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Violations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Explains why a read of a view has failed. An error in a cell keeps only its kind, so this looks
 * for the view's row, and then runs parts of the view's query once to find the input that fails.
 * That costs nothing until a read fails, and needs no state that a failover could lose.
 */
public final class CauseSearch {
  /** Gives a query's rows with their errors in them. It may throw to end the search. */
  public interface Reader {
    Batch read(Query query) throws IOException;
  }

  private final Catalog catalog;
  private final Reader reader;
  private final Predicate<Relation> mayRead;
  private final String state;
  private final List<String> findings = new ArrayList<>();

  /** {@code state} is the SQLSTATE of the error that is to be explained. */
  public CauseSearch(Catalog catalog, Reader reader, Predicate<Relation> mayRead, String state) {
    this.catalog = catalog;
    this.reader = reader;
    this.mayRead = mayRead;
    this.state = state;
  }

  /** Sentences for the client. A search that has ended early keeps those that it had. */
  public List<String> findings() {
    return findings;
  }

  /** Looks into the views that a query reads. */
  public void run(Rel query) throws IOException {
    for (Site site : Site.of(query, List.of())) {
      if (site.expressions().isEmpty() && searchRelation(site)) {
        return;
      }
    }
  }

  /** Says whether the site's relation is a view with such an error. */
  private boolean searchRelation(Site site) throws IOException {
    Rel.Scan scan = (Rel.Scan) site.input();
    if (!(relation(scan.relation()) instanceof Relation.View view)) {
      return false;
    }
    if (!mayRead.test(view)) {
      // A plain view has put it into the query.
      return false;
    }
    List<Expr> columns = Ops.identity(scan.types());
    Optional<Batch> found = firstFailing(scan, site.conditions(), columns);
    if (found.isEmpty()) {
      return false;
    }
    Batch row = found.get();
    Labels labels = Labels.of(scan, catalog);
    findings.add(
        "View \"%s\" has an error in its row%s.".formatted(view.name(), keyOf(row, scan, labels)));
    if (Rels.relations(view.query()).stream().map(this::relation).allMatch(mayRead)) {
      List<Expr> sameKey = new ArrayList<>();
      for (int place : keyPlaces(row, labels)) {
        Column cells = row.column(place);
        if (cells.mark(0) == Marks.VALUE) {
          Expr value = new Expr.Literal(scan.types().get(place), cells.cell(0));
          sameKey.add(new Expr.Call(Ops.EQUAL, List.of(columns.get(place), value), Type.BOOLEAN));
        }
      }
      searchQuery(view.query(), view.key().isPresent() ? sameKey : List.of());
    }
    return true;
  }

  private void searchQuery(Rel query, List<Expr> conditions) throws IOException {
    for (Site site : Site.of(query, conditions)) {
      if (site.expressions().isEmpty() ? searchRelation(site) : searchExpressions(site)) {
        return;
      }
    }
  }

  private boolean searchExpressions(Site site) throws IOException {
    Rel input = Faults.carry(site.input(), this::relation);
    Optional<Batch> found = firstFailing(input, site.conditions(), site.expressions());
    Optional<Expr.Call> failing = found.flatMap(row -> innermostFailing(site.expressions(), row));
    if (failing.isEmpty()) {
      return false;
    }
    Batch row = found.orElseThrow();
    Expr.Call call = failing.get();
    List<Expr> values =
        call.arguments().stream()
            .<Expr>map(each -> new Expr.Literal(each.type(), evaluate(each, row).cell(0)))
            .toList();
    Labels labels = Labels.of(site.input(), catalog);
    findings.add(
        "%s fails as %s, in the row%s from %s."
            .formatted(
                labels.describe(call),
                labels.describe(new Expr.Call(call.function(), values, call.type())),
                keyOf(row, site.input(), labels),
                Rels.relations(site.input()).stream()
                    .map(id -> '"' + relation(id).name() + '"')
                    .collect(Collectors.joining(" and "))));
    return true;
  }

  /** A row that may meet the conditions, and for which one of the expressions is an error. */
  private Optional<Batch> firstFailing(Rel input, List<Expr> conditions, List<Expr> expressions)
      throws IOException {
    // Plain conditions go down to the scans, and may make lookups of them.
    Expr fails = ErrorExprs.isError(ErrorExprs.any(expressions));
    List<Field> fields = input.types().stream().map(type -> new Field("", type, true)).toList();
    Rel rows = FilterPushdown.filter(input, Lists.concat(conditions, List.of(fails)));
    Batch first = reader.read(new Query(rows, fields, List.of(), 0, 1).keepingErrors());
    if (!first.isEmpty() || conditions.isEmpty()) {
      return Optional.of(first).filter(row -> !row.isEmpty());
    }
    // A row whose key has failed meets no condition on that key, and may yet be the cause.
    Expr doubt = ErrorExprs.isError(Ops.and(conditions));
    rows = FilterPushdown.filter(input, List.of(doubt, fails));
    return Optional.of(reader.read(new Query(rows, fields, List.of(), 0, 1).keepingErrors()))
        .filter(row -> !row.isEmpty());
  }

  /** The call at which the error begins. It is empty if the error has come with the row. */
  private Optional<Expr.Call> innermostFailing(List<Expr> expressions, Batch row) {
    for (Expr expression : expressions) {
      if (expression instanceof Expr.Call call && isSought(evaluate(call, row).mark(0))) {
        boolean beginsHere =
            call.arguments().stream().noneMatch(each -> Marks.isError(evaluate(each, row).mark(0)));
        return beginsHere ? Optional.of(call) : innermostFailing(call.arguments(), row);
      }
    }
    return Optional.empty();
  }

  private boolean isSought(byte mark) {
    return Marks.isError(mark) && Marks.exception(mark).state().equals(state);
  }

  /** With no key, a row is known by all its columns. */
  private static List<Integer> keyPlaces(Batch row, Labels labels) {
    return labels.key().isEmpty()
        ? IntStream.range(0, Math.min(row.width(), labels.names().size()))
            .filter(place -> !Field.isDropped(labels.name(place)))
            .boxed()
            .toList()
        : labels.key();
  }

  private static String keyOf(Batch row, Rel source, Labels labels) {
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    for (int place : keyPlaces(row, labels)) {
      Column cells = row.column(place);
      names.add(labels.name(place));
      values.add(
          Marks.isError(cells.mark(0))
              ? "error"
              : ExprText.describe(new Expr.Literal(source.types().get(place), cells.cell(0))));
    }
    return names.isEmpty()
        ? ""
        : " (%s)=(%s)"
            .formatted(
                Labels.shorten(String.join(", ", names)),
                Labels.shorten(String.join(", ", values)));
  }

  private static Column evaluate(Expr expression, Batch row) {
    // A test of the time fails by its value, at any time.
    return Evaluator.compile(TimeBounds.at(0, expression)).evaluate(row);
  }

  private Relation relation(RelationId id) {
    return catalog.find(id).orElseThrow(Violations::dropped);
  }
}
