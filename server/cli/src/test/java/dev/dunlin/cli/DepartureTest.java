package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DepartureTest {
  private static final String ADDRESS = "host:1";

  @Test
  void anAddressThatAnOldRosterGaveToAnotherMemberIsNotReportedAsGone() {
    Iterator<NodeInfo> rosters = List.of(rosterWith(5, 3), rosterWith(9, 7)).iterator();
    Departure departure = new Departure(_ -> rosters.next());
    new CommandLine(departure).parseArgs(ADDRESS);
    List<NodeId> asked = new ArrayList<>();
    StringWriter out = new StringWriter();

    assertThatThrownBy(() ->
            departure.run(
                (_, node) -> asked.add(node), _ -> Optional.empty(), new PrintWriter(out)))
        .hasMessageContaining("node 7 has that address now");
    assertThat(asked).containsExactly(new NodeId(3));
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void aRefusalOrASilenceAfterTheFirstPleaIsNoFailureIfTheMemberLeaves() throws Exception {
    AtomicInteger looks = new AtomicInteger();
    Departure departure =
        new Departure(_ ->
            switch (looks.incrementAndGet()) {
              case 1, 2 -> rosterWith(5, 3);
              case 3, 4 -> throw new SqlException(SqlState.UNAVAILABLE, "could not connect");
              default -> new NodeInfo(new NodeId(0), false, 0, 7, List.of(), 0, 1, 0, 0, 0);
            });
    new CommandLine(departure).parseArgs(ADDRESS);
    StringWriter out = new StringWriter();

    departure.run(
        (_, _) -> {
          if (looks.get() > 1) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "node 3 is up");
          }
        },
        _ -> Optional.empty(),
        new PrintWriter(out, true));
    assertThat(out.toString()).contains("has left the cluster");
  }

  private static NodeInfo rosterWith(long number, int node) {
    MemberInfo member = new MemberInfo(new NodeId(node), ADDRESS, true, false, 1, 3, 0);
    return new NodeInfo(new NodeId(0), false, 0, number, List.of(member), 0, 1, 0, 0, 0);
  }
}
