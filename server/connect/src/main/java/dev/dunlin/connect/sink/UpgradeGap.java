package dev.dunlin.connect.sink;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Option;
import java.util.Map;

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

  /**
   * Call before a snapshot is delivered to a destination that has all up to {@code delivered}. If
   * this throws, the next writer stalls at the gap.
   */
  public static void check(long delivered, long snapshotVersion, Relation view, SinkHost host) {
    String upgradedAt = host.connector().option(Option.UPGRADED_AT).orElse(null);
    if (upgradedAt != null
        && new UnsentVersions(view, host)
            .mayHideRows(delivered, Long.parseLong(upgradedAt), snapshotVersion)) {
      // An operator may have accepted the gap meanwhile.
      if (host.database().catalog().connectors().all().contains(host.connector())) {
        host.alter(SETTLED);
      }
      throw new SinkLayout.Changed();
    }
  }
}
