package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A subscriber, and what it must hold at each step's version. Progress can take a second to come,
 * so the steps are checked together, at the end.
 */
final class Watch implements AutoCloseable {
  private record Moment(long version, Answer rows, boolean byValue, List<List<String>> errors) {}

  private final String relation;
  private final Follower follower;
  private final Replica replica;
  private final List<Moment> moments = new ArrayList<>();

  Watch(Connection connection, String relation, Optional<List<Integer>> key) throws SQLException {
    this.relation = relation;
    follower = new Follower(connection, relation);
    replica = new Replica(key);
  }

  /** What a new subscriber is given. */
  static Replica snapshot(Connection connection, String relation, Optional<List<Integer>> key)
      throws SQLException, InterruptedException {
    try (Watch watch = new Watch(connection, relation, key)) {
      watch.advance(0);
      return watch.replica;
    }
  }

  /** With {@code byValue}, equal values may be spelled otherwise. */
  void expect(long version, Answer rows, boolean byValue, List<List<String>> errors) {
    moments.add(new Moment(version, rows, byValue, Answer.sorted(errors)));
  }

  /** Returns how many moments were checked. */
  int check() throws InterruptedException {
    for (Moment moment : moments) {
      advance(moment.version());
      Answer held = new Answer(moment.rows().types(), replica.rows(), "");
      assertThat(moment.byValue() ? held.byValue() : held)
          .as("the subscriber's copy of %s", relation)
          .isEqualTo(moment.byValue() ? moment.rows().byValue() : moment.rows());
      assertThat(Answer.sorted(replica.errors()))
          .as("the subscriber's errors of %s", relation)
          .isEqualTo(moment.errors());
    }
    int count = moments.size();
    moments.clear();
    return count;
  }

  @Override
  public void close() throws SQLException {
    follower.close();
  }

  private void advance(long version) throws InterruptedException {
    try {
      follower.through(version).forEach(changes -> changes.forEach(replica::apply));
    } catch (AssertionError e) {
      throw new AssertionError("the changes of " + relation + ": " + e.getMessage(), e);
    }
  }
}
