package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.dataflow.normal.FilterProject;
import dev.dunlin.dataflow.normal.StepCodec;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view as a filter and a projection of one operator's state. Its arms and its tail may end with
 * <em>sort columns</em>, which only a scan that asks for them gets.
 */
final class ViewPlan {
  private final RelationId id;
  private final List<FilterProject> filterProjects;
  private final FilterProject tail;
  private final int sortColumnCount;
  private final @Nullable Evaluator filter;
  private final Projection projection;

  /** The operator's columns that the projection picks, unless it computes any. */
  private final int @Nullable [] places;

  private final boolean mayBeSlow;
  private final Optional<Suspension> suspension;

  ViewPlan(
      RelationId id,
      List<FilterProject> filterProjects,
      FilterProject tail,
      Optional<Suspension> suspension) {
    this(id, filterProjects, tail, 0, suspension);
  }

  ViewPlan(
      RelationId id,
      List<FilterProject> filterProjects,
      FilterProject tail,
      int sortColumnCount,
      Optional<Suspension> suspension) {
    this.sortColumnCount = sortColumnCount;
    this.id = id;
    this.suspension = suspension;
    this.filterProjects = filterProjects;
    this.tail = tail;
    filter =
        tail.conditions().isEmpty()
            ? null
            : Evaluator.compile(Ops.and(List.copyOf(tail.conditions())));
    projection = Projection.compile(shownColumns());
    places =
        shownColumns().stream().allMatch(Expr.Input.class::isInstance)
            ? shownColumns().stream().mapToInt(column -> ((Expr.Input) column).index()).toArray()
            : null;
    mayBeSlow =
        Stream.concat(tail.conditions().stream(), tail.columns().stream())
            .anyMatch(OpenEnded::isIn);
  }

  void write(WireWriter out) {
    id.write(out);
    if (sortColumnCount > 0) {
      // No view is without arms, so an empty list can mark what older formats lack.
      out.writeList(List.of(), StepCodec::writeArm).writeInt(sortColumnCount);
    }
    StepCodec.writeArm(tail, out.writeList(filterProjects, StepCodec::writeArm));
    out.writeList(
        suspension.stream().toList(),
        (why, to) ->
            to.writeString(why.reason())
                .writeLong(why.lastVersion())
                .writeLong(why.since())
                .writeBoolean(why.keepsRows()));
  }

  static ViewPlan read(WireReader in) {
    RelationId id = RelationId.read(in);
    List<FilterProject> filterProjects = in.readList(StepCodec::readArm);
    int sortColumnCount = filterProjects.isEmpty() ? in.readInt() : 0;
    return new ViewPlan(
        id,
        filterProjects.isEmpty() ? in.readList(StepCodec::readArm) : filterProjects,
        StepCodec.readArm(in),
        sortColumnCount,
        in
            .readList(from ->
                new Suspension(
                    from.readString(), from.readLong(), from.readLong(), from.readBoolean()))
            .stream()
            .findFirst());
  }

  /** As {@link Running#prefetch}. */
  long prefetch() {
    return (long) id.number() + (places == null ? 0 : places.length);
  }

  RelationId id() {
    return id;
  }

  /** What a view that reads this one reads. */
  List<FilterProject> filterProjects() {
    return filterProjects;
  }

  Optional<Suspension> suspension() {
    return suspension;
  }

  FilterProject tail() {
    return tail;
  }

  int sortColumnCount() {
    return sortColumnCount;
  }

  /** The tail's columns, less the sort columns. */
  List<Expr> shownColumns() {
    return tail.columns().subList(0, tail.columns().size() - sortColumnCount);
  }

  /** The view for a scan of so many columns. */
  ViewPlan forScanOf(int width) {
    return width > shownColumns().size()
        ? new ViewPlan(id, filterProjects, tail, suspension)
        : this;
  }

  /**
   * Gives the view's rows among those of its operator, if there are any. In a one-off read they may
   * come after this has returned.
   */
  void derive(Batch rows, Consumer<Batch> out) {
    if (mayBeSlow) {
      Meter.current().runSlow(rows, () -> compute(rows, out));
    } else {
      compute(rows, out);
    }
  }

  private void compute(Batch rows, Consumer<Batch> out) {
    Batch kept = filter == null ? rows : filter.filter(rows);
    if (!kept.isEmpty()) {
      out.accept(project(kept));
    }
  }

  private Batch project(Batch rows) {
    if (places == null) {
      return projection.apply(rows);
    }
    Column[] columns = new Column[places.length];
    for (int at = 0; at < columns.length; at++) {
      columns[at] = rows.column(places[at]);
    }
    return rows.withColumns(Arrays.asList(columns));
  }
}
