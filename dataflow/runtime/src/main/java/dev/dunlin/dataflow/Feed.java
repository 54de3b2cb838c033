package dev.dunlin.dataflow;

import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.match.Term;
import java.util.BitSet;
import java.util.List;

/** An arm from one operator to another, compiled once for all plan versions and shards. */
record Feed(
    int number, int source, int target, Inlet inlet, List<Term> conditions, List<Term> columns) {
  /** Whether one of its expressions may take any time for a row. */
  boolean isOpenEnded() {
    return anyOpenEnded(conditions) || anyOpenEnded(columns);
  }

  /** Adds the source's columns that it reads to a set. */
  void addInputsTo(BitSet read) {
    conditions.forEach(term -> read.or(term.inputs()));
    columns.forEach(term -> read.or(term.inputs()));
  }

  private static boolean anyOpenEnded(List<Term> terms) {
    for (Term term : terms) {
      if (term.isOpenEnded()) {
        return true;
      }
    }
    return false;
  }

  static Fanout<Inlet> fanout(List<Feed> feeds) {
    return new Fanout<>(
        feeds.stream()
            .map(feed -> new Fanout.Path<>(feed.inlet, feed.target, feed.conditions, feed.columns))
            .toList());
  }
}
