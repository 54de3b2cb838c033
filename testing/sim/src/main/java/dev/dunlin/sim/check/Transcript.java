package dev.dunlin.sim.check;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.model.Row;
import dev.dunlin.sim.model.ViewShape;
import dev.dunlin.sim.model.ViewSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The whole versions that one subscriber was given, through all its reconnections. */
public final class Transcript {
  private record Change(ChangeOp op, Row row) {}

  private record Version(long number, int queryVersion, List<Change> changes) {}

  private final Checker checker;
  private final Relation relation;
  private final Catalog catalog;
  private final boolean hasSnapshot;
  private final List<Version> versions = new ArrayList<>();

  /** Versions in doubt, which count only once a later one is complete. */
  private final List<Version> unfinished = new ArrayList<>();

  private List<Change> partial = new ArrayList<>();
  private long partialVersion;
  private int partialQueryVersion;

  Transcript(Checker checker, Relation relation, Catalog catalog, boolean hasSnapshot) {
    this.checker = checker;
    this.relation = relation;
    this.catalog = catalog;
    this.hasSnapshot = hasSnapshot;
  }

  /** The last whole version, to resume after. */
  public OptionalLong lastVersion() {
    return versions.isEmpty() ? OptionalLong.empty() : OptionalLong.of(versions.getLast().number());
  }

  public void add(Changes changes) {
    if (!partial.isEmpty() && changes.version() != partialVersion) {
      checker.gaveNoEnd(relation, partialVersion);
      checker.tally("versions in doubt that had changes");
      endVersion();
    }
    long last = unfinished.isEmpty() ? lastVersion().orElse(-1) : unfinished.getLast().number();
    Invariant.VERSIONS_ONLY_GO_UP.require(
        changes.version() > last,
        () -> "%s went from version %s to %s".formatted(relation.name(), last, changes.version()));
    Invariant.OUTPUTS_NAME_THEIR_QUERY_VERSION.require(
        partial.isEmpty() || changes.queryVersion() == partialQueryVersion,
        () -> "%s has two query versions at %s".formatted(relation.name(), changes.version()));
    partialVersion = changes.version();
    partialQueryVersion = changes.queryVersion();
    checker.saw(changes.version());
    List<Row> rows = Row.allOf(changes.rows(), relation.types());
    for (int row = 0; row < rows.size(); row++) {
      partial.add(new Change(changes.ops().get(row), rows.get(row)));
    }
    if (changes.complete()) {
      checker.ended(changes.version());
      endVersion();
      versions.addAll(unfinished);
      unfinished.clear();
    }
  }

  private void endVersion() {
    unfinished.add(new Version(partialVersion, partialQueryVersion, partial));
    partial = new ArrayList<>();
  }

  /** The connection is gone, and with it a version that came only in part. */
  public void interrupt() {
    unfinished.clear();
    partial.clear();
  }

  /** A version that was skipped is a claim that nothing changed in it, so it is compared too. */
  void verify() {
    if (versions.isEmpty() || !isLabelled(versions.getFirst())) {
      return;
    }
    Map<Row, Integer> held = new LinkedHashMap<>();
    Numbering numbering = checker.numbering();
    long next = versions.getFirst().number();
    if (!hasSnapshot) {
      Optional<List<Row>> start = checker.model().rows(relation, catalog, next++);
      if (start.isEmpty()) {
        return;
      }
      held.putAll(Row.bag(start.get()));
    }
    for (Version version : versions.subList(hasSnapshot ? 0 : 1, versions.size())) {
      if (!isLabelled(version)) {
        return;
      }
      for (long epoch = numbering.firstEpochFrom(next);
          numbering.versionOf(epoch) < version.number();
          epoch++) {
        compare(held, numbering.versionOf(epoch));
      }
      version.changes().forEach(change -> apply(held, change, version.number()));
      compare(held, version.number());
      next = version.number() + 1;
    }
  }

  private boolean isLabelled(Version version) {
    return checker
        .queries()
        .requireLabel(relation, catalog, version.number(), version.queryVersion());
  }

  private void compare(Map<Row, Integer> held, long version) {
    if (relation instanceof Relation.View
        && ViewSpec.named(relation.name()).shape() == ViewShape.TOTAL) {
      Invariant.TRANSFERS_TOTAL_ZERO.require(
          held.equals(Row.bag(List.of(Row.of(0)))),
          () -> "%s is %s at version %s".formatted(relation.name(), held.keySet(), version));
    }
    checker.compare(
        Invariant.RESULT_EQUALS_RECOMPUTATION,
        "a subscriber of " + relation.name(),
        version,
        held,
        checker.model().rows(relation, catalog, version));
  }

  private void apply(Map<Row, Integer> held, Change change, long version) {
    Row row = change.row();
    Optional<Row> sameKey =
        relation
            .key()
            .flatMap(key ->
                held.keySet().stream()
                    .filter(old -> old.pick(key).equals(row.pick(key)))
                    .findFirst());
    boolean fits =
        switch (change.op()) {
          case INSERT -> sameKey.isEmpty();
          case REPLACE -> sameKey.isPresent() && !sameKey.get().equals(row);
          case DELETE, EXPIRE, CLEAR -> held.containsKey(row);
          case ERROR -> row.values().contains(Row.ERROR);
        };
    Invariant.ONLY_SENT_ROWS_ARE_RETRACTED.require(
        fits,
        () ->
            "%s gave %s at version %s, and under that key the subscriber had %s"
                .formatted(relation.name(), change, version, sameKey));
    if (change.op().removes()) {
      held.computeIfPresent(row, (_, count) -> count == 1 ? null : count - 1);
    } else {
      sameKey.ifPresent(held::remove);
      held.merge(row, 1, Integer::sum);
    }
  }
}
