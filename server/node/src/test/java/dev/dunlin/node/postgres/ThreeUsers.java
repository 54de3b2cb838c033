package dev.dunlin.node.postgres;

import dev.dunlin.core.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each test sessions of the administrator, ann and bob, each on another node. */
abstract class ThreeUsers {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  static final String DENIED = SqlState.PERMISSION_DENIED;
  static final String FOLLOW = "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE %s; FETCH 1 c";

  Connection admin;
  Connection ann;
  Connection bob;

  /** Creates the two users, and what else the tests need. */
  abstract void define() throws SQLException;

  abstract void drop() throws SQLException;

  @BeforeEach
  void logIn() throws SQLException {
    admin = CLUSTER.connect(0);
    define();
    ann = CLUSTER.connect(1, "&user=ann");
    bob = CLUSTER.connect(2, "&user=bob");
  }

  @AfterEach
  void logOut() throws SQLException {
    ann.close();
    bob.close();
    drop();
    admin.close();
  }
}
