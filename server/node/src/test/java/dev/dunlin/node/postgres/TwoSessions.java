package dev.dunlin.node.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each class a cluster, and each of its tests two sessions, on different nodes. */
abstract class TwoSessions {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  Connection db;
  Connection other;

  @BeforeEach
  void connectBoth() throws SQLException {
    db = CLUSTER.connect(0);
    other = CLUSTER.connect(1);
  }

  @AfterEach
  void disconnectBoth() throws SQLException {
    db.close();
    other.close();
  }
}
