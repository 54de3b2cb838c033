package dev.dunlin.connect.kafka;

import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/** Tells that a broker may have restarted, which a Kafka client would not. */
final class Reconnections {
  private final Metric connectionsMade;
  private Object connectionsSeen = -1;

  Reconnections(Map<MetricName, ? extends Metric> metrics) {
    connectionsMade =
        metrics.values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findFirst()
            .orElseThrow();
  }

  boolean hasNew() {
    return !connectionsMade.metricValue().equals(connectionsSeen);
  }

  void markSeen() {
    connectionsSeen = connectionsMade.metricValue();
  }
}
