package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.client.Login;
import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;

/**
 * Gives users the right to read a view, and takes it away. It asks other nodes at once, and again
 * long after. On a cluster with credentials it also logs in as those users.
 */
final class Grantor implements Client {
  private static final int USERS_MAX = 30;
  private static final int PAUSE_MILLIS_MAX = 1000;

  /** It is replaced all through a run, and must keep its grants. */
  private static final String VIEW = Query.ABOVE.sqlName();

  private static final List<String> TAKINGS =
      List.of(
          "REVOKE SELECT ON " + VIEW + " FROM %s",
          "ALTER USER %s NOLOGIN",
          "DROP USER IF EXISTS %s");

  private static final String SESSION_ENDED = "57P01";
  private static final Set<String> DENIALS =
      Set.of(
          SqlState.PERMISSION_DENIED,
          SqlState.INVALID_PASSWORD,
          SqlState.LOGIN_REFUSED,
          SESSION_ENDED);

  /** A user, and the last statement about it. */
  private record Standing(String user, String after, boolean mayRead) {}

  private final Stage stage;
  private final Random random;
  private final Session session;
  private final boolean hasLogins;
  private final List<Standing> standings = new ArrayList<>();

  /** Not from the seed, since an interrupted run leaves its users behind. */
  private final String password = UUID.randomUUID().toString();

  private final String prefix = "dunlin_chaos_" + System.currentTimeMillis() + "_";

  Grantor(Stage stage, Random random) {
    this.stage = stage;
    this.random = random;
    session = new Session(stage, "grantor", random);
    hasLogins = Login.find(stage.addresses).isPresent();
  }

  @Override
  public void run() throws InterruptedException {
    try (session) {
      while (!stage.isStopping()) {
        standings.add(addUser());
        probe(standings.get(random.nextInt(standings.size())));
        if (standings.size() > USERS_MAX) {
          drop(standings.remove(random.nextInt(standings.size())));
        }
        Thread.sleep(random.nextInt(PAUSE_MILLIS_MAX));
      }
      for (Standing standing : standings) {
        probe(standing);
        drop(standing);
      }
    }
  }

  private Standing addUser() throws InterruptedException {
    String user = prefix + stage.nextNumber();
    try {
      Jdbc.execute(session.open(), "CREATE USER %s PASSWORD '%s'".formatted(user, password));
    } catch (SQLException e) {
      session.failed("define", e);
      return new Standing(user, "no grant", false);
    }
    Standing given = new Standing(user, "GRANT SELECT ON %s TO %s".formatted(VIEW, user), true);
    boolean isSettled = session.define(given.after());
    probe(given);
    // A GRANT that got no answer could undo a REVOKE.
    if (!isSettled || random.nextInt(3) == 0) {
      return given;
    }
    Standing taken =
        new Standing(user, TAKINGS.get(random.nextInt(TAKINGS.size())).formatted(user), false);
    session.define(taken.after());
    probe(taken);
    return taken;
  }

  private void drop(Standing standing) throws InterruptedException {
    session.define("DROP USER IF EXISTS " + standing.user());
  }

  /** A node that is behind may deny what has been granted, but may never give what was taken. */
  private void probe(Standing standing) throws InterruptedException {
    while (true) {
      session.close();
      try (Statement statement = session.open().createStatement()) {
        if (hasLogins && !standing.mayRead()) {
          keep(standing, "a login", reads(standing.user()));
        }
        // This fails on a node that is behind.
        statement.execute("SELECT * FROM " + Query.TOTALS.sqlName());
        keep(standing, "its tables", isListed(standing.user()));
        if (hasLogins && standing.mayRead()) {
          keep(standing, "a login", reads(standing.user()));
        }
        return;
      } catch (SQLException e) {
        session.failed("read", e);
      }
    }
  }

  private boolean isListed(String user) throws SQLException, InterruptedException {
    String sql =
        "SELECT count(*) FROM dunlin.users JOIN dunlin.grants ON grantee = name WHERE login AND name = '%s' AND relation = '%s'"
            .formatted(user, VIEW);
    return Jdbc.number(session.open(), sql) > 0;
  }

  private boolean reads(String user) throws SQLException {
    try (Connection connection = session.openAs(user, password)) {
      Jdbc.execute(connection, "SELECT * FROM " + VIEW);
      return true;
    } catch (SQLException e) {
      if (DENIALS.contains(Session.state(e))) {
        return false;
      }
      throw e;
    }
  }

  private void keep(Standing standing, String source, boolean found) {
    stage.recorder.add(
        new Event.Access(
            session.node(),
            standing.user(),
            standing.after(),
            source,
            stage.recorder.now(),
            standing.mayRead(),
            found));
  }
}
