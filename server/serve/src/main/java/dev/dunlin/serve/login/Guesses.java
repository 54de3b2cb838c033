package dev.dunlin.serve.login;

import com.ongres.scram.common.ScramFunctions;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Slows the guessing of passwords. Each host has its own account for each user, so a guesser holds
 * up nobody elsewhere. Only wrong passwords are charged to it.
 */
final class Guesses {
  /** Its methods stand for {@link System#nanoTime} and {@link Thread#sleep}. */
  interface Clock {
    Clock REAL =
        new Clock() {
          @Override
          public long nanos() {
            return System.nanoTime();
          }

          @Override
          public void sleep(long nanos) throws InterruptedException {
            Thread.sleep(Duration.ofNanos(nanos));
          }
        };

    long nanos();

    void sleep(long nanos) throws InterruptedException;
  }

  static final long GUESS_NANOS = Duration.ofSeconds(1).toNanos();
  static final int FREE_GUESSES = 10;

  /** Well within the time that a connection has to log in. */
  private static final long WAIT_SECONDS_MAX = 5;

  /** Accounts share places by hash, and are never dropped, so made-up names cannot clear one. */
  private static final int PLACES = 1 << 16;

  /** One site has a whole IPv6 network of this size. */
  private static final int HOST_BYTES_MAX = 8;

  private final class Account {
    /** Fair, so that a client which loops on an old password cannot starve one with the new. */
    final ReentrantLock turn = new ReentrantLock(true);

    long paidAtNanos = clock.nanos();

    long nanosUntilNextGuess() {
      return paidAtNanos - clock.nanos() - (FREE_GUESSES - 1) * GUESS_NANOS;
    }

    void charge() {
      long now = clock.nanos();
      paidAtNanos =
          now + Math.min(Math.max(0, paidAtNanos - now) + GUESS_NANOS, FREE_GUESSES * GUESS_NANOS);
    }
  }

  private final Clock clock;
  private final byte[] key = new byte[32];
  private final Map<Integer, Account> accounts = new ConcurrentHashMap<>();

  Guesses(Clock clock) {
    this.clock = clock;
    new SecureRandom().nextBytes(key);
  }

  /** The part of an address that stands for its owner. */
  static byte[] siteOf(InetAddress host) {
    byte[] address = host.getAddress();
    return Arrays.copyOf(address, Math.min(address.length, HOST_BYTES_MAX));
  }

  /**
   * Judges a password in its turn. The wait comes first, or a guesser would take silence for a no,
   * and hang up. Throws if too many wait.
   */
  boolean judge(InetAddress host, String user, BooleanSupplier fits) {
    Account account = accountOf(host, user);
    try {
      if (!account.turn.tryLock(WAIT_SECONDS_MAX, TimeUnit.SECONDS)) {
        throw tooMany();
      }
      try {
        clock.sleep(Math.max(0, account.nanosUntilNextGuess()));
        boolean isRight = fits.getAsBoolean();
        if (!isRight) {
          account.charge();
        }
        return isRight;
      } finally {
        account.turn.unlock();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw tooMany();
    }
  }

  /**
   * For a password that is too long and random to guess. The right one never waits, so nobody can
   * keep its user out, even from the same host.
   */
  boolean judgeAtOnce(InetAddress host, String user, BooleanSupplier fits) {
    return fits.getAsBoolean() || judge(host, user, () -> false);
  }

  private Account accountOf(InetAddress host, String user) {
    byte[] hash =
        ScramFunctions.hmac(
            Verifier.MECHANISM,
            key,
            (Arrays.toString(siteOf(host)) + user).getBytes(StandardCharsets.UTF_8));
    return accounts.computeIfAbsent(
        Math.floorMod(Arrays.hashCode(hash), PLACES), _ -> new Account());
  }

  private static SqlException tooMany() {
    return new SqlException(
        SqlState.TOO_MANY_CONNECTIONS,
        "too many wrong passwords for this user have come from this address");
  }
}
