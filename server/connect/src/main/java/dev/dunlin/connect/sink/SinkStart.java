package dev.dunlin.connect.sink;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;

/** What any kind of sink does before its first delivery after an upgrade or a restore. */
public final class SinkStart {
  private SinkStart() {}

  /** Says false if the sink has other options now, so that the writer is about to be replaced. */
  public static boolean prepare(SinkHost host) {
    Connector sink = host.connector();
    if (!host.database().catalog().connectors().all().contains(sink)) {
      return false;
    }
    if (!UpgradeGap.prepare(host)) {
      return false;
    }
    if (isYetToTakeOver(sink)) {
      // The old cluster's versions skip to the time at each cold start, also since the restore.
      host.alter(Map.of(Option.TAKEOVER_VERSION, Long.toString(takeoverVersion(sink))));
      return false;
    }
    host.awaitVersion(takeoverVersion(sink));
    return true;
  }

  /** No other cluster has delivered a later version. It is 0 unless the sink was restored. */
  static long takeoverVersion(Connector sink) {
    return isYetToTakeOver(sink)
        ? ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())
        : sink.option(Option.TAKEOVER_VERSION).map(Long::parseLong).orElse(0L);
  }

  private static boolean isYetToTakeOver(Connector sink) {
    return sink.option(Option.TAKEOVER_VERSION).filter(Connector.RESTORED::equals).isPresent();
  }
}
