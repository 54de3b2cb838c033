package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.connect.upstream.Finding;
import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DebeziumTypesTest {
  private static final Connector OLD =
      new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.TOPIC, "shop.public.t"));
  private static final Relation.Table LOCAL =
      new Relation.Table(
          new RelationId(1), "t", List.of(new Field("v", Type.DOUBLE, true)), List.of(), List.of());
  private static final UpstreamTable.Column REAL =
      new UpstreamTable.Column(
          "v", 1, 1, "float4", 700, -1, "float4", -1, false, false, null, List.of());
  private static final UpstreamChecks.Answers ANSWERS =
      new UpstreamChecks.Answers(
          Optional.empty(), Optional.of(tableOf(REAL)), false, Optional.empty());

  @Test
  void aMisfitStopsEvenASourceOfAnEarlierRelease() {
    assertThat(new UpstreamChecks(OLD).faults(ANSWERS, LOCAL))
        .anyMatch(DebeziumTypesTest::isMisfit);
  }

  @Test
  void theUnitOfADomainOfTimesIsChecked() {
    UpstreamTable.Column column =
        new UpstreamTable.Column(
            "v", 1, 1, "moment", 20_000, -1, "timestamp", 3, false, false, null, List.of());
    DebeziumSettings settings =
        new DebeziumSettings(Map.of("value.converter.schemas.enable", "false"));
    UpstreamChecks.Answers answers =
        new UpstreamChecks.Answers(
            Optional.of(new ConnectApi.Answer(settings, Optional.empty())),
            Optional.of(tableOf(column)),
            false,
            Optional.empty());
    assertThat(
            new UpstreamChecks(OLD.with(Map.of(Option.TIMESTAMPS, "micros")))
                .faults(answers, LOCAL))
        .anyMatch(finding -> finding.problem().contains("is sent in millis"));
  }

  private static UpstreamTable tableOf(UpstreamTable.Column column) {
    return new UpstreamTable(
        1,
        "public.t",
        false,
        false,
        1,
        List.of(column),
        List.of(),
        false,
        List.of(),
        List.of(),
        List.of());
  }

  private static boolean isMisfit(Finding finding) {
    return finding.problem().contains("other values");
  }
}
