package dev.dunlin.client;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A client's settings. Start from {@link #DEFAULT}.
 *
 * @param deadline how long a write, a look-up or a broken subscription is tried again
 * @param silenceMax how long a node may say nothing before the client turns to another
 * @param linger how long a {@link TableWriter} waits for more rows
 * @param bytesInFlightMax the size of the unanswered writes past which a writer blocks
 * @param learnsMembers whether the client also uses members that it was not given
 * @param prefersFirst whether all calls go to the first given node, unless another is in better
 *     health. It saves a hop on the network for a client on that node's machine. It is off because
 *     one node would then take all of a large client's load. See journal/a-writer-for-each-node.md
 * @param login if empty, {@link Login#find} looks for one
 * @param stallMax how long a node may say nothing, even to a ping, before its unanswered writes go
 *     to a second node too. It grows by itself where pings are slow
 * @param followsOnTwo whether a subscriber takes each version from the quicker of two nodes, so
 *     that the pause of one delays nothing. It does so only in a cluster with spares, since
 *     elsewhere every result waits for every node
 */
public record ClientOptions(
    Duration deadline,
    Duration silenceMax,
    Duration linger,
    long bytesInFlightMax,
    boolean learnsMembers,
    boolean prefersFirst,
    Optional<Login> login,
    Duration stallMax,
    boolean followsOnTwo) {
  public static final ClientOptions DEFAULT =
      new ClientOptions(
          Duration.ofSeconds(60),
          Duration.ofMillis(1500),
          Duration.ofMillis(2),
          32L << 20,
          true,
          false,
          Optional.empty(),
          Duration.ofMillis(60),
          true);

  public ClientOptions {
    if (!deadline.isPositive()
        || !silenceMax.isPositive()
        || !stallMax.isPositive()
        || linger.isNegative()
        || bytesInFlightMax <= 0) {
      throw new IllegalArgumentException(
          "a client's times and its bound in bytes must be positive");
    }
  }

  public ClientOptions withDeadline(Duration other) {
    return with(draft -> draft.deadline = other);
  }

  public ClientOptions withSilenceMax(Duration other) {
    return with(draft -> draft.silenceMax = other);
  }

  public ClientOptions withStallMax(Duration other) {
    return with(draft -> draft.stallMax = other);
  }

  public ClientOptions withFollowsOnTwo(boolean other) {
    return with(draft -> draft.followsOnTwo = other);
  }

  public ClientOptions withLinger(Duration other) {
    return with(draft -> draft.linger = other);
  }

  public ClientOptions withBytesInFlightMax(long other) {
    return with(draft -> draft.bytesInFlightMax = other);
  }

  public ClientOptions withLogin(Login other) {
    return with(draft -> draft.login = Optional.of(other));
  }

  public ClientOptions withLearnsMembers(boolean other) {
    return with(draft -> draft.learnsMembers = other);
  }

  public ClientOptions withPrefersFirst(boolean other) {
    return with(draft -> draft.prefersFirst = other);
  }

  private ClientOptions with(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return new ClientOptions(
        draft.deadline,
        draft.silenceMax,
        draft.linger,
        draft.bytesInFlightMax,
        draft.learnsMembers,
        draft.prefersFirst,
        draft.login,
        draft.stallMax,
        draft.followsOnTwo);
  }

  private final class Draft {
    Duration deadline = deadline();
    Duration silenceMax = silenceMax();
    Duration linger = linger();
    long bytesInFlightMax = bytesInFlightMax();
    boolean learnsMembers = learnsMembers();
    boolean prefersFirst = prefersFirst();
    Optional<Login> login = login();
    Duration stallMax = stallMax();
    boolean followsOnTwo = followsOnTwo();
  }
}
