package dev.dunlin.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 2 runs the shard as a spare, and has begun to read after epoch 1. */
class LogTailTest {
  private final OneShard scene = new OneShard(Limits.DEFAULT);
  private final LogTail tail;

  LogTailTest() {
    scene.group.hasSpares = true;
    scene.move(List.of(0, 1, 2), List.of());
    scene.saveEpoch("early");
    scene.save("first");
    tail = scene.node(2).log.tail(OneShard.ID, Long.MAX_VALUE).orElseThrow();
  }

  @Test
  void itBeginsWithAWholeEpoch() {
    scene.saveEpoch("second");
    assertThat(tail.after()).isEqualTo(1);
    assertThat(drain()).containsExactly("2:first", "2:second", "2 closed");
  }

  @Test
  void itGivesNoRecordBeforeThatIsCommitted() {
    scene.append("second");
    scene.group.settleWithout(scene.node(0));
    assertThat(drain()).containsExactly("2:first");
    scene.group.settle();
    assertThat(drain()).containsExactly("2:second");
  }

  @Test
  void itGoesOnUnderAnotherOwner() {
    scene.move(List.of(1, 2, 3), List.of(), 0);
    scene.saveEpoch("second");
    assertThat(drain()).containsExactly("2:first", "2:second", "2 closed");
  }

  @Test
  void itIsLostOnlyOnceATrimHasPassedIt() {
    scene.saveEpoch("second");
    scene.drain();
    scene.owner().trim(OneShard.ID, 1);
    scene.group.settle();
    assertThat(tail.isLost()).isFalse();
    scene.owner().trim(OneShard.ID, 2);
    scene.group.settle();
    assertThat(tail.isLost()).isTrue();
    assertThat(drain()).isEmpty();
  }

  @Test
  void aFollowerThatIsNoSpareHearsOfNoCommit() {
    OneShard small = new OneShard(Limits.DEFAULT);
    small.saveEpoch("first");
    assertThat(small.node(2).log.tail(OneShard.ID, Long.MAX_VALUE)).isEmpty();
  }

  private List<String> drain() {
    return Stream.generate(tail::next).takeWhile(Objects::nonNull).map(TestGroup::textOf).toList();
  }
}
