package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.QueryVersions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A feed of the versions 10 to 13. It has ended once it has passed them all. */
class FeedTest {
  private static final long MINUTE = 60_000;

  private final Feed feed = new Feed(new RelationId(1), 0);

  FeedTest() {
    feed.start(10);
    feed.endAfter(13, () -> SqlException.notSupported("this"));
  }

  @Test
  void aLostVersionIsGivenUpSomeTimeAfterItWasFinished() {
    List.of(10, 12, 13).forEach(version -> feed.arrive(version, List.of(), 0));
    feed.giveUpOverdue(10, 0);
    feed.giveUpOverdue(10, MINUTE);
    feed.giveUpOverdue(14, 2 * MINUTE);
    assertThat(feed.hasEnded()).isFalse();
    feed.giveUpOverdue(14, 3 * MINUTE);
    assertThat(feed.hasEnded()).isTrue();
  }

  @Test
  void thatTakesOnlyASecondIfALaterOneHasCome() {
    List.of(10, 12, 13).forEach(version -> feed.arrive(version, List.of(), 0));
    feed.giveUpOverdue(14, 0);
    feed.giveUpOverdue(14, 1_100);
    assertThat(feed.hasEnded()).isTrue();
  }

  @Test
  void soAreThoseThatNoLaterOneFollows() {
    Feed silent = new Feed(new RelationId(2), 0);
    silent.follow(10, 1, new QueryVersions(List.of()));
    silent.start(10);
    silent.giveUpOverdue(14, 0);
    assertThat(silent.comesBy(1, 10)).isTrue();
    silent.giveUpOverdue(20, MINUTE);
    assertThat(silent.comesBy(1, 13)).isFalse();
    assertThat(silent.comesBy(1, 14)).isTrue();
  }

  @Test
  void soIsTheLastOfARelation() {
    List.of(10, 11, 12).forEach(version -> feed.arrive(version, List.of(), 0));
    feed.giveUpOverdue(14, 0);
    assertThat(feed.hasEnded()).isFalse();
    feed.giveUpOverdue(14, MINUTE);
    assertThat(feed.hasEnded()).isTrue();
  }
}
