package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.NodeId;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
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

  private static NodeInfo rosterWith(long number, int node) {
    MemberInfo member = new MemberInfo(new NodeId(node), ADDRESS, true, false, 1, 3, 0);
    return new NodeInfo(new NodeId(0), false, 0, number, List.of(member), 0, 1, 0, 0, 0);
  }
}
