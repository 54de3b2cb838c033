package dev.dunlin.membership;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Optional;

/** What an acceptor has promised and voted about the roster after its newest. */
record AcceptorState(Ballot promised, Optional<Vote> vote) {
  static final AcceptorState NONE = new AcceptorState(Ballot.NONE, Optional.empty());

  record Vote(Ballot ballot, Amendment amendment) {
    void write(WireWriter out) {
      ballot.write(out);
      amendment.write(out);
    }

    static Vote read(WireReader in) {
      return new Vote(Ballot.read(in), Amendment.read(in));
    }
  }

  void write(WireWriter out) {
    promised.write(out);
    out.writeList(vote.stream().toList(), Vote::write);
  }

  static AcceptorState read(WireReader in) {
    return new AcceptorState(Ballot.read(in), in.readList(Vote::read).stream().findFirst());
  }
}
