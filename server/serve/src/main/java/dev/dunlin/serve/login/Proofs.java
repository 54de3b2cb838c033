package dev.dunlin.serve.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Remembers which password last fitted each user's verifier, since finding out takes milliseconds.
 * It keeps only a keyed hash of the two, so a new verifier is checked afresh.
 */
final class Proofs {
  private static final int USERS_MAX = 20_000;
  private static final int KEY_BYTES = 32;
  private static final int WAITING_MAX = 1024;

  private final byte[] key = ScramFunctions.salt(KEY_BYTES, new SecureRandom());
  private final Map<String, byte[]> byUser = new ConcurrentHashMap<>();

  /** Wrong passwords can take one core at most, and do not hold up those that are remembered. */
  private final Semaphore slowChecks = new Semaphore(1, true);

  boolean check(String user, Verifier verifier, String password) {
    byte[] proof =
        ScramFunctions.hmac(Verifier.MECHANISM, key, (verifier.text() + password).getBytes(UTF_8));
    if (MessageDigest.isEqual(proof, byUser.get(user))) {
      return true;
    }
    awaitTurn();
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
    }
  }

  private void awaitTurn() {
    if (slowChecks.getQueueLength() >= WAITING_MAX) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many passwords wait to be checked");
    }
    slowChecks.acquireUninterruptibly();
  }
}
