package dev.dunlin.engine.replica.resident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaveRepliesTest implements Loop {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<Integer> sent = new ArrayList<>();
  private final WaveReplies replies = new WaveReplies(this);

  @Test
  void theLastReplyOfAWaveSendsThemAll() {
    replies.expectOne();
    replies.expectOne();
    replies.add(() -> sent.add(1));
    assertThat(sent).isEmpty();
    replies.add(() -> sent.add(2));
    assertThat(sent).containsExactly(1, 2);
  }

  @Test
  void aPieceWithNoReplyDelaysOnlyItsOwnWave() {
    replies.expectOne();
    replies.expectOne();
    replies.add(() -> sent.add(1));
    timers.forEach(Runnable::run);
    replies.expectOne();
    replies.add(() -> sent.add(2));
    assertThat(sent).containsExactly(1, 2);
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    timers.add(task);
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }
}
