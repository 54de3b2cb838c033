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
    votedMillis = file.pledge().vote().isPresent() ? view.adoptedMillis : Self.NEVER;
  }

  /** The promise takes this node's petition along, so that a proposer works from fresh facts. */
  void prepare(String proposer, Ballot ballot, Supplier<Petition> petition) {
    if (admits(proposer, ballot)) {
      Pledge pledge = new Pledge(ballot, file.pledge().vote());
      saveAndAnswer(pledge, proposer, () -> new Message.Promise(pledge, memory, petition.get()));
    }
  }

  void accept(String proposer, Pledge.Vote vote) {
    if (admits(proposer, vote.ballot())) {
      votedMillis = Math.min(votedMillis, view.self.now());
      saveAndAnswer(
          new Pledge(vote.ballot(), Optional.of(vote)),
          proposer,
          () -> new Message.Accepted(vote.ballot(), memory));
    }
  }

  boolean isLeftHanging() {
    return view.self.now() >= votedMillis + UNDECIDED_MILLIS;
  }

  private boolean admits(String proposer, Ballot ballot) {
    Ballot promised = file.pledge().promised();
    if (promised.isAbove(ballot)) {
      view.send(proposer, new Message.Outbid(promised));
      return false;
    }
    return true;
  }

  private void saveAndAnswer(Pledge pledge, String proposer, Supplier<Message.OfRoster> answer) {
    file.save(
        pledge,
        () -> {
          // Once the roster is decided, the petition would be of the next one.
          if (file.contents().orElseThrow().roster().number() == view.roster.number()) {
            view.send(proposer, answer.get());
          }
        });
  }
}
