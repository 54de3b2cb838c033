package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import java.util.List;

/** What members say to each other. Each goes with the sender's cluster and newest roster number. */
sealed interface Message {
  /** These mean something only between nodes that have the same newest roster. */
  sealed interface OfRoster extends Message {}

  /**
   * Asks for a pong.
   *
   * @param isPadded whether it is as long as a full packet, and so its answer. A way that loses
   *     large packets then shows as dead
   */
  record Ping(long sentMillis, boolean isPadded) implements Message {}

  /** A link for data between the two has been given up for its silence. */
  record Stalled(boolean isAnswer) implements Message {}

  /**
   * Answers a ping.
   *
   * @param ages how long ago the sender had news of each member, as {@link Contact} writes them
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares or changes it.
  record Pong(long pingSentMillis, long process, long openEpoch, byte[] ages, boolean isPadded)
      implements Message {}

  /** Only shows the sender's roster number, so that whoever is behind gets the newer roster. */
  record Compare() implements Message {}

  record Newest(Roster roster, boolean isInterim) implements Message {}

  /** A message on its way through the grid, from one member to some others. */
  record Relay(NodeId origin, List<NodeId> to, OfRoster message) implements Message {}

  record Plea(ChangeRequest changeRequest) implements OfRoster {}

  /** The candidate has a change request, and sees nothing to change. */
  record Noted() implements OfRoster {}

  /**
   * Asks for promises.
   *
   * @param hasQuorum whether the proposer only waits for stragglers, and should be left to finish
   * @param awaited the members that a proposer with a majority cannot do without, for people to see
   */
  record Prepare(Ballot ballot, boolean hasQuorum, List<NodeId> awaited) implements OfRoster {}

  record Promise(AcceptorState acceptorState, Memory memory, ChangeRequest changeRequest)
      implements OfRoster {}

  record Accept(AcceptorState.Vote vote) implements OfRoster {}

  record Accepted(Ballot ballot, Memory memory) implements OfRoster {}

  record Outbid(Ballot promised) implements OfRoster {}

  /**
   * Announces the next roster.
   *
   * @param grounds why it marks members down, in lines for everyone's log
   */
  record Chosen(Amendment amendment, List<String> grounds) implements OfRoster {}
}
