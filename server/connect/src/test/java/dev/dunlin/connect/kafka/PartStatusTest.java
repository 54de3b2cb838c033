package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartStatusTest {
  @Test
  void aPartWhoseReportsHaveStoppedIsNotShownAsRunning() {
    Connector source =
        new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.PARTITIONS, "4"));
    List<Progress> saved =
        List.of(reported(0, false, 1), reported(1, false, 600), reported(2, true, 600));
    assertThat(PartStatus.of(List.of(source), saved))
        .extracting(part -> part.state().word() + " " + part.lag())
        .containsExactly("running 7", "unknown null", "stalled null", "starting null");
  }

  @Test
  void norIsOneWhoseReportIsOfANodeThatHasLostIt() {
    Connector source =
        new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.PARTITIONS, "2"));
    List<Member> members =
        IntStream.range(0, 3)
            .mapToObj(n -> new Member(new NodeId(n), "n:" + n, "m" + n, ""))
            .toList();
    Roster roster = Founding.roster(members, 1, 32, false);
    PartOwners owners = new PartOwners(new Connectors(List.of(source), 1), roster);
    List<Progress> saved =
        List.of(
            reported(0, false, 1).reportedBy(owners.of(source).get(0).number()),
            reported(1, false, 1).reportedBy(owners.of(source).get(1).number() + 1L));
    assertThat(PartStatus.of(List.of(source), owners.withoutStaleReports(saved)))
        .extracting(part -> part.state().word())
        .containsExactly("running", "starting");
  }

  private static Progress reported(int part, boolean isStalled, long secondsAgo) {
    long at = Progress.nowMicros() - TimeUnit.SECONDS.toMicros(secondsAgo);
    return new Progress(
        1, part, 0, 0, null, Compaction.Exposure.NONE, 7L, 1L, isStalled, null, null, at, null);
  }
}
