package dev.dunlin.serve.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What a node keeps of a password: enough to check it, and not enough to log in. */
public final class Verifier {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

  /** PostgreSQL's default. */
  private static final int ITERATIONS = 4096;

  /** The most that the JDBC driver accepts by default. */
  private static final int ITERATIONS_MAX = 100_000;

  private static final int PASSWORD_LENGTH_MAX = 1024;
  private static final int KEY_BITS = 256;
  private static final int SALT_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final String KEY = "([A-Za-z0-9+/]{43}=)";
  private static final Pattern TEXT =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9][0-9]{0,8}):((?:[A-Za-z0-9+/]{4}){2,32}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)\\$"
              + KEY
              + ":"
              + KEY);

  final int iterations;
  final byte[] salt;
  final byte[] storedKey;
  final byte[] serverKey;

  private Verifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
    this.iterations = iterations;
    this.salt = salt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** {@code password} may not be empty. */
  public static Verifier of(String password) {
    return derive(password, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATIONS);
  }

  /** What PASSWORD was given: a password, or a verifier that the client has made of one. */
  public static Verifier ofGiven(String text) {
    if (text.length() > PASSWORD_LENGTH_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "a password may have at most " + PASSWORD_LENGTH_MAX + " characters");
    }
    if (!text.startsWith("SCRAM-SHA-256$") && !text.matches("md5[0-9a-f]{32}")) {
      return of(text);
    }
    return parse(text)
        .orElseThrow(() ->
            SqlException.notSupported(
                "a hashed password other than SCRAM-SHA-256 with up to "
                    + ITERATIONS_MAX
                    + " iterations"));
  }

  /** Reads the form that PostgreSQL stores, and that psql's \password sends. */
  public static Optional<Verifier> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) > ITERATIONS_MAX) {
      return Optional.empty();
    }
    Base64.Decoder base64 = Base64.getDecoder();
    return Optional.of(
        new Verifier(
            Integer.parseInt(parts.group(1)),
            base64.decode(parts.group(2)),
            base64.decode(parts.group(3)),
            base64.decode(parts.group(4))));
  }

  /** What {@link #parse} reads. */
  public String text() {
    Base64.Encoder base64 = Base64.getEncoder();
    return "SCRAM-SHA-256$%s:%s$%s:%s"
        .formatted(
            iterations,
            base64.encodeToString(salt),
            base64.encodeToString(storedKey),
            base64.encodeToString(serverKey));
  }

  boolean matches(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(storedKey, derive(password, salt, iterations).storedKey);
  }

  /**
   * For a name that is no user's. No password fits it, and its salt is the same on every node, so a
   * caller cannot tell it from a real one.
   */
  Verifier decoyFor(String name) {
    byte[] noise = ScramFunctions.hmac(MECHANISM, serverKey, ("decoy " + name).getBytes(UTF_8));
    return new Verifier(ITERATIONS, Arrays.copyOf(noise, SALT_BYTES), noise, noise);
  }

  /** As in PostgreSQL, a password that SASLprep refuses or empties is used as it is. */
  private static byte[] salted(String password, byte[] salt, int iterations) {
    try {
      return ScramFunctions.saltedPassword(
          MECHANISM,
          StringPreparation.POSTGRESQL_PREPARATION,
          password.toCharArray(),
          salt,
          iterations);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      try {
        PBEKeySpec key = new PBEKeySpec(password.toCharArray(), salt, iterations, KEY_BITS);
        return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(key)
            .getEncoded();
      } catch (GeneralSecurityException missing) {
        throw new IllegalStateException(missing);
      }
    }
  }

  private static Verifier derive(String password, byte[] salt, int iterations) {
    byte[] salted = salted(password, salt, iterations);
    return new Verifier(
        iterations,
        salt,
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted)),
        ScramFunctions.serverKey(MECHANISM, salted));
  }
}
