package dev.dunlin.serve.login;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import dev.dunlin.serve.session.Catalogs;
import java.net.InetAddress;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Turns a client's claim into a {@link Principal}. Each refusal is an error for the client. */
public final class Logins {
  private final Database database;
  private final Optional<Verifier> admin;
  private final Proofs proofs = new Proofs();
  private final Guesses guesses = new Guesses(Guesses.Clock.REAL);

  /** Who a client says that it is. A name that is no user's has a verifier that nothing fits. */
  final class Claim {
    private final String name;
    private final InetAddress host;
    private final Optional<User> user;
    final Verifier verifier;

    private Claim(String name, InetAddress host) {
      this.host = host;
      this.name = name;
      boolean isAdmin = name.equals(User.ADMIN.name());
      user =
          isAdmin
              ? Optional.of(User.ADMIN)
              : Catalogs.caughtUp(database, false).access().user(name);
      verifier =
          isAdmin
              ? admin.orElseThrow()
              : user.map(User::verifier)
                  .flatMap(Verifier::parse)
                  .orElseGet(() -> admin.orElseThrow().decoyFor(name));
    }

    Principal judge(BooleanSupplier fits) {
      return settle(
          name.equals(User.ADMIN.name())
              ? guesses.judgeAtOnce(host, name, fits)
              : guesses.judge(host, name, fits));
    }

    private Principal settle(boolean isProven) {
      if (!isProven || user.isEmpty()) {
        if (!name.equals(User.ADMIN.name()) && !database.status().ready()) {
          throw new SqlException(
              SqlState.UNAVAILABLE,
              "the node is recovering, and may not know this user or password yet");
        }
        throw new SqlException(
            SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + name + "\"");
      }
      if (!user.get().has(Power.LOGIN)) {
        throw mayNotLogIn(name);
      }
      return new Principal(name, user.get(), database::catalog).catchingUpBy(Logins.this::catchUp);
    }
  }

  /** Without the administrator's verifier the node has no credentials, and asks nobody for any. */
  public Logins(Database database, Optional<Verifier> admin) {
    this.database = database;
    this.admin = admin;
  }

  /** For a connection without TLS, which only a node without credentials serves. */
  public Principal anonymous() {
    if (admin.isPresent()) {
      throw new SqlException(
          SqlState.LOGIN_REFUSED,
          "this cluster needs TLS and a password: set PGUSER, PGPASSWORD and PGSSLROOTCERT, or for dunlin's own commands DUNLIN_CREDENTIALS");
    }
    return Principal.anonymous(database::catalog, () -> Catalogs.confirmed(database))
        .catchingUpBy(this::catchUp);
  }

  private void catchUp() {
    var _ = Catalogs.caughtUp(database, false);
  }

  /** The same, for a client that says who it is. It has only the rights of a user of that name. */
  public Principal unchecked(String name) {
    Principal principal = anonymous();
    principal.takeName(name, database::confirmCatalog);
    principal.checkMayLogIn();
    return principal;
  }

  static SqlException mayNotLogIn(String name) {
    return new SqlException(
        SqlState.LOGIN_REFUSED, "role \"" + name + "\" is not permitted to log in");
  }

  /** Starts SCRAM on a TLS connection, with the client's first message. */
  public ScramExchange begin(
      String name, InetAddress host, String mechanism, String first, byte[] certificateHash) {
    return new ScramExchange(new Claim(name, host), mechanism, first, certificateHash);
  }

  public boolean needsPassword() {
    return admin.isPresent();
  }

  /** For a protocol that sends the password itself, inside TLS, with every request. */
  public Principal withPassword(String name, InetAddress host, String password) {
    Claim claim = new Claim(name, host);
    return claim.judge(() -> proofs.check(name, host, claim.verifier, password));
  }

  /**
   * For a password that has been right on the same connection. It is no guess, and need not wait.
   */
  public Principal withPasswordAgain(String name, InetAddress host, String password) {
    Claim claim = new Claim(name, host);
    return claim.settle(proofs.check(name, host, claim.verifier, password));
  }
}
