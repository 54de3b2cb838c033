package dev.dunlin.membership;

import java.util.Optional;
import java.util.function.Supplier;

/** Promises and votes on the roster after one. Every member does, whether it is up or not. */
final class Acceptor {
  /** A vote that is not followed by a decision may have been chosen by a proposer that died. */
  private static final long UNDECIDED_MILLIS = 500;

  private final View view;
  private final RosterFile file;
  private final Memory memory;
  private long votedMillis;

  Acceptor(View view, RosterFile file, Memory memory) {
    this.view = view;
    this.file = file;
    this.memory = memory;
    votedMillis = file.acceptorState().vote().isPresent() ? view.adoptedMillis : Self.NEVER;
  }

  /**
   * The promise takes this node's change request along, so that a proposer works from fresh facts.
   */
  void prepare(String proposer, Ballot ballot, Supplier<ChangeRequest> changeRequest) {
    if (admits(proposer, ballot)) {
      AcceptorState acceptorState = new AcceptorState(ballot, file.acceptorState().vote());
      saveAndAnswer(
          acceptorState,
          proposer,
          () -> new Message.Promise(acceptorState, memory, changeRequest.get()));
    }
  }

  void accept(String proposer, AcceptorState.Vote vote) {
    if (admits(proposer, vote.ballot())) {
      votedMillis = Math.min(votedMillis, view.self.now());
      saveAndAnswer(
          new AcceptorState(vote.ballot(), Optional.of(vote)),
          proposer,
          () -> new Message.Accepted(vote.ballot(), memory));
    }
  }

  boolean isLeftHanging() {
    return view.self.now() >= votedMillis + UNDECIDED_MILLIS;
  }

  private boolean admits(String proposer, Ballot ballot) {
    Ballot promised = file.acceptorState().promised();
    if (promised.isAbove(ballot)) {
      view.send(proposer, new Message.Outbid(promised));
      return false;
    }
    return true;
  }

  private void saveAndAnswer(
      AcceptorState acceptorState, String proposer, Supplier<Message.OfRoster> answer) {
    file.save(
        acceptorState,
        () -> {
          // Once the roster is decided, the change request would be of the next one.
          if (file.contents().orElseThrow().roster().number() == view.roster.number()) {
            view.send(proposer, answer.get());
          }
        });
  }
}
