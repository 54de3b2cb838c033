package dev.dunlin.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Placement;
import dev.dunlin.overlay.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lone node calls its seed twice a second, until it falls silent for its event loop. */
class MembershipThreadTest implements Loop, Membership.Outbox {
  private final NavigableMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private long nowMillis;
  private long sentAtMillis;

  @ParameterizedTest
  @CsvSource({"false, 4000, 5000", "true, 34000, 35000"})
  void anEventLoopThatPlansViewsMayStandStillForLonger(
      boolean isPlanning, long fromMillis, long toMillis) {
    MembershipThread thread =
        new MembershipThread(
            new Origin("a:1", "a", "", Optional.empty(), List.of("b:1")),
            1,
            new MemoryDisk(this),
            this,
            new SplittableRandom(1),
            Placement.LOG_QUORUM,
            this);
    thread.excuseEventLoopWhile(() -> isPlanning);
    thread.start();
    while (nowMillis < 60_000) {
      nowMillis = tasks.firstKey();
      tasks.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    assertThat(sentAtMillis).isBetween(fromMillis, toMillis);
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasks.computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>()).add(task);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void send(String address, Consumer<WireWriter> message) {
    sentAtMillis = nowMillis;
  }

  @Override
  public void adopted(Roster roster) {}

  @Override
  public void leftBehind(int level) {}

  @Override
  public void removed() {}

  @Override
  public void log(String line) {}
}
