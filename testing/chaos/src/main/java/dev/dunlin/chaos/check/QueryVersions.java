package dev.dunlin.chaos.check;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.History;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Where each query version of each view began, which every node and every output must agree on. */
final class QueryVersions {
  private final Verdicts verdicts;
  private final Map<Query, NavigableMap<Long, Event.QueryVersion>> byNumber =
      new EnumMap<>(Query.class);

  QueryVersions(History history, Verdicts verdicts) {
    this.verdicts = verdicts;
    for (Event.QueryVersion said : history.all(Event.QueryVersion.class)) {
      Event.QueryVersion first = of(said.view()).computeIfAbsent(said.number(), _ -> said);
      expect(
          said.firstVersion() == first.firstVersion() && said.sql().equals(first.sql()),
          said.at(),
          () -> said + " differs from " + first);
    }
    for (Event.Replaced told : history.all(Event.Replaced.class)) {
      Collection<Event.QueryVersion> known = of(told.view()).values();
      expect(
          known.stream()
              .anyMatch(one ->
                  one.firstVersion() == told.version()
                      && one.sql().equals(told.view().select(told.floor()))),
          told.at(),
          () -> "no node lists " + told);
    }
    for (Query view : Query.all(Query.Kind.VIEW)) {
      view.changesWith()
          .filter(input -> input != view)
          .ifPresent(input -> checkDependent(view, input));
    }
  }

  /** An output must name the query version that governs its position. */
  void checkLabel(Query view, long version, long queryVersion, long at, String what) {
    long right = view.changesWith().isPresent() ? numberAt(view, version) : 1;
    expect(
        queryVersion == right,
        at,
        () -> "%s with query version %d, and not %d".formatted(what, queryVersion, right));
  }

  /** The floor in a query at a position. */
  long floorAt(Query query, long version) {
    return query
        .changesWith()
        .flatMap(view -> Optional.ofNullable(of(view).get(numberAt(view, version))))
        .flatMap(live ->
            Query.FLOORS.stream()
                .filter(floor -> live.view().select(floor).equals(live.sql()))
                .findFirst())
        .orElse(0L);
  }

  private long numberAt(Query view, long version) {
    return of(view).descendingMap().values().stream()
        .filter(one -> one.firstVersion() <= version)
        .map(Event.QueryVersion::number)
        .findFirst()
        .orElse(1L);
  }

  /** Both were made before the first replace, so their numbers go in step. */
  private void checkDependent(Query view, Query input) {
    for (Event.QueryVersion changed : of(input).tailMap(1L, false).values()) {
      Event.QueryVersion own = of(view).get(changed.number());
      expect(
          own != null && own.firstVersion() == changed.firstVersion(),
          changed.at(),
          () -> "%s did not switch with %s, but has %s".formatted(view, changed, own));
    }
  }

  private NavigableMap<Long, Event.QueryVersion> of(Query view) {
    return byNumber.computeIfAbsent(view, _ -> new TreeMap<>());
  }

  private void expect(boolean holds, long at, Supplier<String> otherwise) {
    verdicts.expect(Promise.VIEWS_CHANGE_EVERYWHERE, holds, at, otherwise);
  }
}
