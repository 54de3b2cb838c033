package dev.dunlin.serve.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.ByteArrayOutputStream;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The node's side of one SCRAM-SHA-256 login (RFC 5802), in two steps. */
public final class ScramExchange {
  public static final String BOUND = ScramMechanism.SCRAM_SHA_256_PLUS.getName();
  public static final String UNBOUND = ScramMechanism.SCRAM_SHA_256.getName();

  private static final int NONCE_LENGTH = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  // The library's parser refuses the empty user name that libpq sends.
  private static final Pattern FIRST =
      Pattern.compile("([ny],,|p=tls-server-end-point,,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
  private static final Pattern LAST =
      Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  /** {@code text} proves to the client that the node knows the verifier. */
  public record Proven(Principal principal, String text) {}

  private final Logins.Claim claim;
  private final Verifier verifier;
  private final String clientFirst;
  private final String binding;
  private final String nonce;

  /** {@code certificateHash} is that of the node's certificate on this connection. */
  ScramExchange(Logins.Claim claim, String mechanism, String first, byte[] certificateHash) {
    this.claim = claim;
    verifier = claim.verifier;
    Matcher parts = parse(FIRST, first);
    String header = parts.group(1);
    // "y" says that the client saw no offer of binding. One is always made, so somebody removed it.
    if (!(mechanism.equals(BOUND) && header.startsWith("p"))
        && !(mechanism.equals(UNBOUND) && header.startsWith("n"))) {
      throw new SqlException(SqlState.LOGIN_REFUSED, "SCRAM channel binding negotiation error");
    }
    ByteArrayOutputStream bound = new ByteArrayOutputStream();
    bound.writeBytes(header.getBytes(UTF_8));
    if (mechanism.equals(BOUND)) {
      bound.writeBytes(certificateHash);
    }
    binding = base64(bound.toByteArray());
    clientFirst = parts.group(2);
    nonce = parts.group(3) + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
  }

  /** The answer to the client's first message. */
  public String challenge() {
    return "r=" + nonce + ",s=" + base64(verifier.salt) + ",i=" + verifier.iterations;
  }

  /** Throws an error for the client unless its last message proves the password. */
  public Proven finish(String last) {
    Matcher parts = parse(LAST, last);
    if (!parts.group(2).equals(binding) || !parts.group(3).equals(nonce)) {
      throw new SqlException(SqlState.LOGIN_REFUSED, "SCRAM channel binding check failed");
    }
    String signed = clientFirst + "," + challenge() + "," + parts.group(1);
    byte[] proof = Base64.getDecoder().decode(parts.group(4));
    Principal principal =
        claim.judge(() ->
            ScramFunctions.verifyClientProof(
                Verifier.MECHANISM, proof, verifier.storedKey, signed));
    byte[] signature =
        ScramFunctions.serverSignature(Verifier.MECHANISM, verifier.serverKey, signed);
    return new Proven(principal, "v=" + base64(signature));
  }

  private static Matcher parse(Pattern form, String message) {
    Matcher parts = form.matcher(message);
    if (!parts.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return parts;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
