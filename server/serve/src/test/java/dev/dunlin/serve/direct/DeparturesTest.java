package dev.dunlin.serve.direct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeparturesTest {
  private static final NodeId FIRST = new NodeId(0);

  private final List<Object> drained = new ArrayList<>();

  @Test
  void aDrainThatWouldCostTheMajorityIsRefusedAndSaysWhy() {
    assertThatThrownBy(() -> Departures.drain(sevenWith(4), FIRST))
        .hasMessageContaining("only 3 of 6 members would be up");
    assertThat(drained).isEmpty();

    Departures.drain(sevenWith(5), FIRST);
    assertThat(drained).containsExactly(FIRST);
  }

  private Database sevenWith(int upCount) {
    List<Member> members =
        IntStream.range(0, 7)
            .mapToObj(n ->
                new Member(
                    new NodeId(n),
                    "n:" + n,
                    "m" + n,
                    "",
                    n < upCount ? 1 : Member.DOWN,
                    false,
                    false))
            .toList();
    Roster roster =
        new Roster(1, 9, members, Founding.roster(members, 1, 32, false).shards(), 32, false, 7);
    return (Database)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Database.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "status" -> new NodeStatus(FIRST, roster, true, 0);
                  case "drain" -> drained.add(arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
