package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a subscriber must hold at each step's version. Progress can take a second to come, so the
 * steps are checked together, at the end.
 */
final class Watch {
  /** With {@code byValue}, equal values may be spelled otherwise. */
  record Copy(Answer values, boolean byValue, List<List<String>> errors) {
    /** Any copy that holds an error. */
    static final Copy SOME_ERROR =
        new Copy(new Answer(List.of(), List.of(), "any"), false, List.of());
  }

  private record Moment(long version, Copy copy) {}

  private final Follower follower;
  private final String relation;
  private final Replica replica;
  private final List<Moment> moments = new ArrayList<>();

  Watch(Follower follower, String relation, Optional<List<Integer>> key) {
    this.follower = follower;
    this.relation = relation;
    replica = new Replica(key);
  }

  /** What a new subscriber is given. */
  static Replica snapshot(Connection connection, String relation, Optional<List<Integer>> key)
      throws SQLException, InterruptedException {
    try (Follower follower = new Follower(connection, relation)) {
      Watch watch = new Watch(follower, relation, key);
      watch.advance(0);
      return watch.replica;
    }
  }

  void expect(long version, Copy copy) {
    moments.add(new Moment(version, copy));
  }

  Optional<Copy> last() {
    return moments.isEmpty() ? Optional.empty() : Optional.of(moments.getLast().copy());
  }

  /** Returns how many moments were checked. */
  int check() throws InterruptedException {
    for (Moment moment : moments) {
      advance(moment.version());
      Copy copy = moment.copy();
      if (copy.values().failed()) {
        assertThat(replica.errors()).as("the subscriber's errors of %s", relation).isNotEmpty();
        continue;
      }
      Answer held = new Answer(copy.values().types(), replica.rows(), "");
      assertThat(copy.byValue() ? held.byValue() : held)
          .as("the subscriber's copy of %s", relation)
          .isEqualTo(copy.byValue() ? copy.values().byValue() : copy.values());
      assertThat(Answer.sorted(replica.errors()))
          .as("the subscriber's errors of %s", relation)
          .isEqualTo(Answer.sorted(copy.errors()));
    }
    return moments.size();
  }

  private void advance(long version) throws InterruptedException {
    try {
      follower.through(version).forEach(changes -> changes.forEach(replica::apply));
    } catch (AssertionError e) {
      throw new AssertionError("the changes of " + relation + ": " + e.getMessage(), e);
    }
  }
}
