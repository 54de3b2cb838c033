package dev.dunlin.sim.client;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.model.Row;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Follows one relation from before its first write, on any node, and keeps all that it is told. */
final class Watcher {
  /**
   * The rows after a version, those of which the subscriber was told that they expired in it, and
   * the causes that it was given for the version's changes.
   */
  record Version(
      long number,
      Map<Row, Integer> held,
      List<Row> expired,
      Set<ChangeCause> causes,
      long seenAtMicros) {}

  final List<Version> versions = new ArrayList<>();
  private final Users users;
  private final Relation relation;
  private final LongSupplier clockMicros;
  private final List<Changes> parts = new ArrayList<>();

  Watcher(Users users, Relation relation, LongSupplier clockMicros) {
    this.users = users;
    this.relation = relation;
    this.clockMicros = clockMicros;
    users.revisit(this::subscribe);
  }

  long lastVersion() {
    return versions.isEmpty() ? -1 : versions.getLast().number();
  }

  private void subscribe(Users.Visit visit) {
    parts.clear();
    OptionalLong after = versions.isEmpty() ? OptionalLong.empty() : OptionalLong.of(lastVersion());
    read(
        visit,
        visit.database().subscribe(relation, after, after.isEmpty(), users.checker.versionSaved()));
  }

  private void read(Users.Visit visit, Subscription subscription) {
    users.await(
        visit,
        subscription.next(),
        changes -> {
          if (!parts.isEmpty() && parts.getLast().version() != changes.version()) {
            Invariant.VERSIONS_ONLY_GO_UP.require(
                changes.version() > parts.getLast().version(),
                () -> this + " went back to " + changes.version());
            users.checker.gaveNoEnd(relation, parts.getLast().version());
          }
          parts.add(changes);
          if (changes.complete()) {
            users.checker.ended(changes.version());
            // Versions in doubt are complete only with a later one.
            parts.stream()
                .collect(
                    Collectors.groupingBy(
                        Changes::version, LinkedHashMap::new, Collectors.toList()))
                .forEach(this::take);
            parts.clear();
          }
          if (users.oneIn(100)) {
            subscription.close();
            users.revisit(this::subscribe);
          } else {
            users.within(500, () -> read(visit, subscription));
          }
        },
        error -> {
          Users.requireReason(Users.isPassing(error), toString(), error);
          users.revisit(this::subscribe);
        });
  }

  private void take(long version, List<Changes> itsParts) {
    Invariant.VERSIONS_ONLY_GO_UP.require(version > lastVersion(), () -> this + " got " + version);
    Map<Row, Integer> held =
        new LinkedHashMap<>(versions.isEmpty() ? Map.of() : versions.getLast().held());
    List<Row> expired = new ArrayList<>();
    Set<ChangeCause> causes = EnumSet.noneOf(ChangeCause.class);
    for (Changes part : itsParts) {
      causes.addAll(part.causes());
      List<Row> rows = Row.allOf(part.rows(), relation.types());
      for (int place = 0; place < rows.size(); place++) {
        Row row = rows.get(place);
        ChangeOp op = part.ops().get(place);
        if (op == ChangeOp.REPLACE) {
          int[] key = relation.key().orElseThrow().stream().mapToInt(Integer::intValue).toArray();
          held.keySet().removeIf(old -> old.pick(key).equals(row.pick(key)));
        } else if (op == ChangeOp.EXPIRE) {
          expired.add(row);
        }
        held.merge(
            row,
            op.removes() ? -1 : 1,
            (count, change) -> count + change == 0 ? null : count + change);
      }
    }
    versions.add(new Version(version, held, expired, causes, clockMicros.getAsLong()));
  }

  @Override
  public String toString() {
    return "a subscriber of " + relation.name() + " after version " + lastVersion();
  }
}
