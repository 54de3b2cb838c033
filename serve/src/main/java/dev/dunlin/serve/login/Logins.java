package dev.dunlin.serve.login;

import dev.dunlin.client.Login;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Optional;

/** Turns a client's claim into a {@link Principal}. Each refusal is an error for the client. */
public final class Logins {
  private final Optional<Verifier> admin;

  /** Without the administrator's verifier the node has no credentials, and asks nobody for any. */
  public Logins(Optional<Verifier> admin) {
    this.admin = admin;
  }

  /** For a connection without TLS, which only a node without credentials serves. */
  public Principal unchecked(String name) {
    if (admin.isPresent()) {
      throw new SqlException(
          SqlState.LOGIN_REFUSED,
          "this cluster needs TLS and a password: set PGUSER, PGPASSWORD and PGSSLROOTCERT, or for dunlin's own commands DUNLIN_CREDENTIALS");
    }
    return new Principal(name);
  }

  /** Starts SCRAM on a TLS connection, with the client's first message. */
  public ScramExchange begin(String name, String mechanism, String first, byte[] certificateHash) {
    return new ScramExchange(
        new Principal(name), verifier(name), mechanism, first, certificateHash);
  }

  /** For a protocol that sends the password itself, inside TLS. It takes milliseconds of CPU. */
  public Principal withPassword(String name, String password) {
    if (!verifier(name).matches(password)) {
      throw wrongPassword(name);
    }
    return new Principal(name);
  }

  static SqlException wrongPassword(String name) {
    return new SqlException(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + name + "\"");
  }

  private Verifier verifier(String name) {
    return name.equals(Login.ADMIN) ? admin.orElseThrow() : admin.orElseThrow().decoyFor(name);
  }
}
