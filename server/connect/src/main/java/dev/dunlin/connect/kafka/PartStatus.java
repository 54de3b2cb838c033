package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What operators are told of one part of a connector, in the system tables and in the metrics. */
public record PartStatus(Connector connector, Progress progress, State state) {
  /** From the best to the worst. */
  public enum State {
    RUNNING,
    PAUSED,
    STARTING,
    /** Its reports have stopped, as when the cluster refuses all writes. */
    UNKNOWN,
    STALLED;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** It has missed two heartbeats. */
  private static final long SILENCE_MICROS_MAX =
      TimeUnit.MILLISECONDS.toMicros(ProgressReports.HEARTBEAT_MILLIS * 5 / 2);

  /** One for each part of each connector, in their order. */
  public static List<PartStatus> of(List<Connector> connectors, List<Progress> saved) {
    Map<List<Integer>, Progress> byPart =
        saved.stream()
            .collect(Collectors.toMap(row -> List.of(row.connector(), row.part()), row -> row));
    List<PartStatus> all = new ArrayList<>();
    for (Connector connector : connectors) {
      for (int part = 0; part < connector.parts(); part++) {
        Progress row =
            byPart.getOrDefault(List.of(connector.id(), part), Progress.none(connector.id(), part));
        all.add(new PartStatus(connector, row, connector.isPaused() ? State.PAUSED : stateOf(row)));
      }
    }
    return all;
  }

  /** Null if it is not known. */
  public @Nullable Long lag() {
    return isSilent(progress) ? null : progress.lag();
  }

  private static State stateOf(Progress row) {
    if (row.reportedAtMicros() == null) {
      return State.STARTING;
    }
    return row.stalled() ? State.STALLED : isSilent(row) ? State.UNKNOWN : State.RUNNING;
  }

  private static boolean isSilent(Progress row) {
    Long reportedAt = row.reportedAtMicros();
    return reportedAt == null || Progress.nowMicros() - reportedAt > SILENCE_MICROS_MAX;
  }
}
