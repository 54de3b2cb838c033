package dev.dunlin.engine.gateway;

import dev.dunlin.core.Loop;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.protocol.AgreedTime;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The time that a node's statements and sources put into rows. */
final class GatewayClock {
  /** No node reads its clock for an epoch until every owner has closed the epoch so many before. */
  private static final int READING_LAG_EPOCHS = 2;

  private final AgreedTime agreed = new AgreedTime();
  private final InstantSource calendar;
  private final Loop eventLoop;

  /** The clocks that are heard of from now on were read after this. */
  private long readAfterMillis;

  /** The same will hold for {@link #nextReadAfterMillis} once this epoch has finished. */
  private CompletableFuture<Long> awaitedEpoch = new CompletableFuture<>();

  private @Nullable Cluster askedOf;

  private long nextReadAfterMillis;

  GatewayClock(Environment environment) {
    calendar = environment.calendar();
    eventLoop = environment.eventLoop();
    nextReadAfterMillis = eventLoop.nowMillis();
  }

  /** For the event loop, as epochs finish. */
  void follow(Cluster cluster) {
    long ownMicros = ownMicros();
    long nowMillis = eventLoop.nowMillis();
    boolean hasFinished = cluster.finished() >= awaitedEpoch.getNow(Long.MAX_VALUE);
    if (hasFinished || !cluster.equals(askedOf)) {
      readAfterMillis = hasFinished || askedOf == null ? nextReadAfterMillis : readAfterMillis;
      nextReadAfterMillis = nowMillis;
      askedOf = cluster;
      awaitedEpoch =
          cluster.learnVersionWithAllSaved().thenApply(open -> open + READING_LAG_EPOCHS);
    }
    agreed.hear(cluster.time(), readAfterMillis, nowMillis);
    if (!cluster.time().equals(ClusterTime.UNKNOWN)) {
      agreed.judge(ownMicros, nowMillis);
    }
  }

  /** Any thread may call. */
  long nowMicros() {
    return agreed.correct(this::ownMicros, eventLoop.nowMillis());
  }

  long ownMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, calendar.instant());
  }
}
