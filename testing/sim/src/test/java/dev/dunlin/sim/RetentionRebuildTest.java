package dev.dunlin.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.Settings;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.ViewState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Subscribers come and go while the reset of a retention brings one window back to a view. */
class RetentionRebuildTest {
  private static final long MILLI = 1_000;
  private static final long SECOND = 1_000_000;

  private final Console console = Console.quick(3, Settings.DEFAULT, 1L << 30);
  private final Database database = console.cluster.processes().getFirst().database();
  private long sequence;

  @BeforeEach
  void letAWindowLeave() {
    Instant start = console.cluster.calendar().minusSeconds(390);
    console.define(database, "CREATE TABLE other (k INT PRIMARY KEY)");
    console.define(
        database,
        "CREATE TABLE t (k INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '400 seconds')");
    console.define(
        database,
        "CREATE MATERIALIZED VIEW c AS SELECT count(*), date_bin('100 seconds', at, '%s') FROM t GROUP BY 2"
            .formatted(start));
    console.write(
        database,
        ++sequence,
        IntStream.range(0, 3000)
            .mapToObj(key -> "(%d, '%s')".formatted(key, start.plusSeconds(99)))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    console.scheduler.runFor(145 * SECOND);
    assertThat(console.countRows(database, "TABLE c")).isZero();
  }

  @Test
  void aSubscriberMayStartAtAnyMomentOfTheRebuild() {
    List<Follower> withSnapshots = new ArrayList<>();
    List<Follower> all = new ArrayList<>();
    boolean metRebuild = false;
    var _ = console.startDefine(database, "ALTER TABLE t RESET (retention)");
    for (int moment = 0; moment < 150; moment++) {
      Database node = console.cluster.processes().get(Math.min(2, moment / 8)).database();
      withSnapshots.add(new Follower(node, OptionalLong.empty(), true));
      all.add(withSnapshots.getLast());
      all.add(new Follower(node, OptionalLong.empty(), false));
      console.scheduler.runFor(5 * MILLI);
      metRebuild |= isRebuilding();
    }
    console.scheduler.runFor(10 * SECOND);

    assertThat(metRebuild).isTrue();
    assertThat(all).extracting(follower -> follower.failure.getNow(null)).containsOnlyNulls();
    assertThat(withSnapshots)
        .allSatisfy(follower -> assertThat(follower.ops).containsExactly(ChangeOp.INSERT));
  }

  /** Its last version is from well before the rebuild, and none of those in between had changes. */
  @Test
  void aSubscriberThatWasAwayGetsTheWindow() {
    Subscription first = subscribe(database, OptionalLong.empty(), true);
    long version = console.await(first.next()).version();
    first.close();
    passVersion();
    console.define(database, "ALTER TABLE t RESET (retention)");

    List<Follower> resumed = new ArrayList<>();
    for (int moment = 0; moment < 30; moment++) {
      resumed.add(
          new Follower(
              console.cluster.processes().get(moment / 10).database(),
              OptionalLong.of(version),
              false));
      passVersion();
    }
    console.scheduler.runFor(10 * SECOND);

    assertThat(resumed).extracting(follower -> follower.failure.getNow(null)).containsOnlyNulls();
    assertThat(resumed)
        .allSatisfy(follower -> assertThat(follower.ops).containsExactly(ChangeOp.INSERT));
  }

  /** Nobody can have read the view at such a version. */
  @Test
  void aVersionWithinTheRebuildIsNoPlaceToResume() {
    console.await(subscribe(database, OptionalLong.empty(), true).next());
    console.define(database, "ALTER TABLE t RESET (retention)");
    long version = passVersion();
    assertThat(isRebuilding()).isTrue();
    console.scheduler.runFor(5 * SECOND);

    Follower resumed = new Follower(database, OptionalLong.of(version), false);

    assertThat(console.await(resumed.failure).state()).isEqualTo(SqlState.VERSION_TOO_OLD);
    assertThat(resumed.ops).isEmpty();
  }

  private boolean isRebuilding() {
    return database.viewStates().stream().anyMatch(ViewState.Suspended.class::isInstance);
  }

  private long passVersion() {
    sequence++;
    return console
        .await(
            console.startWrite(
                database, sequence, "INSERT INTO other VALUES (%d)".formatted(sequence)))
        .version();
  }

  private Subscription subscribe(Database node, OptionalLong after, boolean snapshot) {
    return node.subscribe(node.catalog().find("c").orElseThrow(), after, snapshot, 0);
  }

  private final class Follower {
    final List<ChangeOp> ops = new ArrayList<>();
    final CompletableFuture<SqlException> failure = new CompletableFuture<>();

    Follower(Database node, OptionalLong after, boolean snapshot) {
      read(subscribe(node, after, snapshot));
    }

    private void read(Subscription changes) {
      var _ =
          changes
              .next()
              .whenComplete((Changes part, Throwable error) -> {
                if (error != null) {
                  failure.complete(
                      (SqlException) (error instanceof SqlException ? error : error.getCause()));
                } else {
                  ops.addAll(part.ops());
                  read(changes);
                }
              });
    }
  }
}
