package dev.dunlin.membership;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/**
 * One try at deciding a roster. It names the proposer's process, so a node that has lost its disk
 * never uses one twice.
 */
record Ballot(long round, long process) {
  static final Ballot NONE = new Ballot(0, 0);

  boolean isAbove(Ballot other) {
    return round != other.round ? round > other.round : process > other.process;
  }

  void write(WireWriter out) {
    out.writeLong(round).writeLong(process);
  }

  static Ballot read(WireReader in) {
    return new Ballot(in.readLong(), in.readLong());
  }
}
