package dev.dunlin.serve.direct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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

  @Test
  void aNodeThatHearsNoMajorityCallsNobodyUp() {
    Database starting = sevenWith(7, roster -> new NodeStatus(FIRST, roster, false, 0));
    assertThatThrownBy(() -> Departures.remove(starting, new NodeId(6), true))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.UNAVAILABLE));
  }

  @Test
  void atAColdStartOnlyTheSilentMembersAreDown() {
    Database waiting =
        sevenWith(
            6,
            roster ->
                new NodeStatus(
                    FIRST, roster, false, 0, roster.members().subList(1, 3), true, false));
    NodeStatus status = waiting.status();
    assertThat(status.roster().members())
        .filteredOn(member -> !status.isUp(member))
        .isEqualTo(status.silent());
    assertThat(status.roster().shards())
        .noneMatch(status::isActive)
        .allMatch(shard -> status.completeCount(shard) == 0);
    assertThatThrownBy(() -> Departures.remove(waiting, new NodeId(3), true))
        .hasMessageContaining("is up");
  }

  private Database sevenWith(int upCount) {
    return sevenWith(upCount, roster -> new NodeStatus(FIRST, roster, true, 0));
  }

  private Database sevenWith(int upCount, Function<Roster, NodeStatus> status) {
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
                  case "status" -> status.apply(roster);
                  case "drain" -> drained.add(arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
