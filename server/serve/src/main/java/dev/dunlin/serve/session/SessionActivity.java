package dev.dunlin.serve.session;

import dev.dunlin.engine.api.Activity;
import dev.dunlin.engine.api.LocalSessions;
import dev.dunlin.serve.system.Login;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a session shows of itself in {@code pg_stat_activity}. Other threads read it. */
final class SessionActivity implements LocalSessions.Member {
  private static final int QUERY_LENGTH_MAX = 1024;

  /** All that follows such a word is left out. */
  private static final Pattern SECRET =
      Pattern.compile("(?i)password|secret|jaas|ssl_key|postgres(ql)?://");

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
    String text = query;
    Matcher secret = SECRET.matcher(text);
    return new Activity(
        processId,
        known.userId(),
        startMicros,
        queryStartMicros,
        known.login().user(),
        known.login().database(),
        known.application(),
        state,
        secret.find() ? text.substring(0, secret.end()) + " ..." : text);
  }

  @Override
  public void cancel() {
    cancel.run();
  }

  private static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
