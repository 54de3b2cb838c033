package dev.dunlin.engine.replica.resident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.CatalogStateMachine;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.access.AccessChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlanningTest {
  private final Deque<Runnable> eventLoop = new ArrayDeque<>();
  private final Deque<Runnable> worker = new ArrayDeque<>();
  private final List<String> heard = new ArrayList<>();
  private final CatalogHistory history = new CatalogHistory(new Listener(), 0);
  private final Planning planning = new Planning(history, eventLoop::add, () -> worker::add);
  private final Runnable retry;

  PlanningTest() {
    retry = () -> heard.add("retry");
  }

  @Test
  void theEventLoopSeesNothingOfAChangeUntilAllOfIt() {
    assertThat(tryClose(List.of())).isTrue();
    assertThat(tryClose(creation("ann"))).isFalse();
    worker.remove().run();

    assertThat(tryClose(creation("ann"))).as("while it is under way").isFalse();
    assertThat(worker).isEmpty();
    assertThat(history.current()).isEqualTo(2);
    assertThat(hasUser("ann")).isFalse();
    assertThat(heard).containsExactly("closed");

    runAll();
    assertThat(history.current()).isEqualTo(3);
    assertThat(hasUser("ann")).isTrue();
    assertThat(heard).containsExactly("closed", "defined in 3", "closed", "retry");
  }

  @Test
  void aNewHistoryWaitsForAChangeThatCannotBeTakenBack() {
    var _ = tryClose(List.of());
    var _ = tryClose(creation("ann"));

    planning.settle();
    assertThat(hasUser("ann")).isTrue();
    runAll();
    assertThat(history.current()).isEqualTo(3);
    assertThat(heard).containsExactly("closed", "defined in 3", "closed", "retry");
  }

  @Test
  void aNewHistoryDropsTheFirstChange() {
    var _ = tryClose(creation("ann"));
    worker.remove().run();

    planning.settle();
    runAll();
    var _ = tryClose(creation("bob"));
    runAll();
    assertThat(hasUser("ann")).isFalse();
    assertThat(hasUser("bob")).isTrue();
    assertThat(heard).containsExactly("retry", "defined in 2", "closed", "retry");
  }

  private boolean tryClose(List<Bytes> notices) {
    return planning.tryClose(notices, () -> heard.add("closed"), retry);
  }

  private void runAll() {
    while (!worker.isEmpty() || !eventLoop.isEmpty()) {
      (worker.isEmpty() ? eventLoop : worker).remove().run();
    }
  }

  private boolean hasUser(String name) {
    return history.epochCatalog().catalog().access().user(name).isPresent();
  }

  private static List<Bytes> creation(String user) {
    AccessChange change =
        new AccessChange.SetUser(true, user, Optional.empty(), Set.of(), Set.of());
    return List.of(new Bytes(new Command.Define(1, new Definition.ChangeAccess(change)).encode()));
  }

  private final class Listener implements CatalogStateMachine.Listener {
    @Override
    public void defined(long ticket, long version, boolean changed) {
      heard.add("defined in " + version);
    }

    @Override
    public void rejected(long ticket, SqlException error) {
      throw error;
    }

    @Override
    public void applied(List<Command.ControlRecord> controlRecords, long version) {}
  }
}
