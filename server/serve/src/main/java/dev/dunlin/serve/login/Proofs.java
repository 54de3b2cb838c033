package dev.dunlin.serve.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.access.User;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Remembers which password last fitted each user's verifier, since finding out takes milliseconds.
 * It keeps only a keyed hash of the two, so a new verifier is checked afresh.
 */
final class Proofs {
  private static final int USERS_MAX = 20_000;
  private static final int KEY_BYTES = 32;
  private static final int WAITING_MAX = 1024;
  private static final int LINES = 64;

  private final byte[] key = ScramFunctions.salt(KEY_BYTES, new SecureRandom());
  private final Map<String, byte[]> byUser = new ConcurrentHashMap<>();

  /** Wrong passwords can take one core at most, and do not hold up those that are remembered. */
  private final Semaphore slowChecks = new Semaphore(1, true);

  /** Each host queues by itself, and apart for the administrator, so a crowd delays only itself. */
  private final List<Semaphore> lines =
      Stream.generate(() -> new Semaphore(1, true)).limit(LINES).toList();

  boolean check(String user, InetAddress host, Verifier verifier, String password) {
    byte[] proof =
        ScramFunctions.hmac(Verifier.MECHANISM, key, (verifier.text() + password).getBytes(UTF_8));
    if (MessageDigest.isEqual(proof, byUser.get(user))) {
      return true;
    }
    Semaphore line = lines.get(lineOf(user, host));
    awaitTurn(line);
    slowChecks.acquireUninterruptibly();
    try {
      boolean fits = verifier.matches(password);
      if (fits) {
        if (byUser.size() >= USERS_MAX) {
          byUser.clear();
        }
        byUser.put(user, proof);
      }
      return fits;
    } finally {
      slowChecks.release();
      line.release();
    }
  }

  private static int lineOf(String user, InetAddress host) {
    return 2 * Math.floorMod(Arrays.hashCode(Guesses.siteOf(host)), LINES / 2)
        + (user.equals(User.ADMIN.name()) ? 1 : 0);
  }

  private static void awaitTurn(Semaphore line) {
    if (line.getQueueLength() >= WAITING_MAX) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many passwords wait to be checked");
    }
    line.acquireUninterruptibly();
  }
}
