package dev.dunlin.serve.sink;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ExpiryEffects;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.connect.Option;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A view has no changes while an upgrade rebuilds it. A sink that wants each change passes that gap
 * by itself only if no row can have come and gone unseen. The shards keep the changes of the view's
 * tables for that, as long as the sink has {@link Option#UPGRADED_AT}.
 */
public final class UpgradeGap {
  /** The sink's options once it has passed the gap, or has found that it must not. */
  public static final Map<Option, String> SETTLED =
      Map.of(Option.UPGRADED_AT, "", Option.ACCEPT_GAP, "");

  private UpgradeGap() {}

  /** Logs whether the gap is accepted for now, and says false, unless that has been done. */
  static boolean prepare(SinkHost host) {
    String upgradedAt = host.connector().option(Option.UPGRADED_AT).orElse(null);
    String accepted = host.connector().option(Option.ACCEPT_GAP).orElse(null);
    if (upgradedAt == null || upgradedAt.equals(accepted)) {
      return true;
    }
    host.alter(
        accepted == null && host.wasKeepingUp()
            ? Map.of(Option.ACCEPT_GAP, upgradedAt)
            : Map.of(Option.UPGRADED_AT, ""));
    return false;
  }

  public static boolean isPassed(SinkHost host) {
    return host.connector()
        .option(Option.UPGRADED_AT)
        .filter(version -> host.reportedVersion() > Long.parseLong(version))
        .isPresent();
  }

  /** Call before a snapshot is delivered. If this throws, the next writer stalls at the gap. */
  public static void check(long snapshotVersion, Relation view, SinkHost host) {
    String upgradedAt = host.connector().option(Option.UPGRADED_AT).orElse(null);
    if (upgradedAt != null
        && mayHideRows(Long.parseLong(upgradedAt), snapshotVersion, view, host)) {
      // An operator may have accepted the gap meanwhile.
      if (host.database().catalog().connectors().all().contains(host.connector())) {
        host.alter(SETTLED);
      }
      throw new SinkLayout.Changed();
    }
  }

  /**
   * The snapshot shows all that one version has done, but not what a second, or the time, has
   * undone. It also shows all that expiries have done, if those can only take rows away.
   */
  private static boolean mayHideRows(long upgradedAt, long end, Relation view, SinkHost host) {
    Catalog catalog = host.database().catalog();
    Numbering numbering = catalog.numbering();
    long epoch = numbering.firstEpochFrom(upgradedAt);
    // No client was served before versions had skipped.
    while (numbering.isInDoubt(numbering.versionOf(epoch))) {
      epoch++;
    }
    OptionalLong after = OptionalLong.of(numbering.versionOf(epoch));
    RelationId live = catalog.findByOrigin(view.origin()).orElseThrow(SinkLayout.Changed::new).id();
    Set<RelationId> inputs = new HashSet<>();
    catalog.addWithInputs(live, inputs);
    int versionsMax = inputs.stream().anyMatch(input -> isTimed(input, catalog)) ? 0 : 1;
    Set<Long> changedIn = new HashSet<>();
    Set<RelationId> changed = new HashSet<>();
    boolean hasWrite = false;
    for (RelationId input : inputs) {
      if (!(catalog.find(input).orElse(null) instanceof Relation.Table table)) {
        continue;
      }
      try (Subscription subscription = host.database().subscribe(table, after, false, 0)) {
        Changes changes;
        do {
          changes = host.await(subscription.next());
          if (!changes.rows().isEmpty() && changes.version() <= end) {
            changedIn.add(changes.version());
            changed.add(input);
            hasWrite |= !changes.causes().stream().allMatch(ChangeCause.EXPIRY::equals);
          }
          if (hasWrite && changedIn.size() > versionsMax) {
            return true;
          }
        } while (changes.version() < end);
      } catch (SqlException error) {
        if (error.state().equals(SqlState.VERSION_TOO_OLD)
            || error.state().equals(SqlState.LIMIT_EXCEEDED)) {
          return true;
        }
        throw error;
      }
    }
    return changedIn.size() > versionsMax
        && !new ExpiryEffects(catalog, changed).onlyRemoveRowsOf(live);
  }

  private static boolean isTimed(RelationId relation, Catalog catalog) {
    return catalog.find(relation).orElse(null) instanceof Relation.View view
        && Rels.isTimed(view.query());
  }
}
