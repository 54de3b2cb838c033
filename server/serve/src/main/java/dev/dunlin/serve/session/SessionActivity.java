package dev.dunlin.serve.session;

import dev.dunlin.engine.api.Activity;
import dev.dunlin.engine.api.LocalSessions;
import dev.dunlin.plan.connect.Secrets;
import dev.dunlin.serve.system.Login;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** What a session shows of itself in {@code pg_stat_activity}. Other threads read it. */
final class SessionActivity implements LocalSessions.Member {
  private static final int QUERY_LENGTH_MAX = 1024;

  private final long processId;
  private final Runnable cancel;
  private final long startMicros = nowMicros();
  private volatile Who who = new Who(0, new Login("", ""), "");
  private volatile String state = "idle";
  private volatile String query = "";
  private volatile long queryStartMicros = startMicros;

  private record Who(long userId, Login login, String application) {}

  SessionActivity(long processId, Runnable cancel) {
    this.processId = processId;
    this.cancel = cancel;
  }

  void identify(long userId, Login login, String application) {
    who = new Who(userId, login, application);
  }

  void begin(String text) {
    int end = Math.min(text.length(), QUERY_LENGTH_MAX);
    query =
        text.substring(
            0, end > 0 && Character.isHighSurrogate(text.charAt(end - 1)) ? end - 1 : end);
    queryStartMicros = nowMicros();
    state = "active";
  }

  void rest(boolean inTransaction) {
    state = inTransaction ? "idle in transaction" : "idle";
  }

  @Override
  public Activity activity() {
    Who known = who;
    return new Activity(
        processId,
        known.userId(),
        startMicros,
        queryStartMicros,
        known.login().user(),
        known.login().database(),
        known.application(),
        state,
        Secrets.hiddenIn(query));
  }

  @Override
  public void cancel() {
    cancel.run();
  }

  private static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
