package dev.dunlin.dataflow;

import dev.dunlin.dataflow.match.Fanout;
import dev.dunlin.dataflow.match.Term;
import java.util.List;

/** An arm from one operator to another, compiled once for all plan versions and shards. */
record Feed(
    int number, int source, int target, Inlet inlet, List<Term> conditions, List<Term> columns) {
  static Fanout<Inlet> fanout(List<Feed> feeds) {
    return new Fanout<>(
        feeds.stream()
            .map(feed -> new Fanout.Path<>(feed.inlet, feed.conditions, feed.columns))
            .toList());
  }
}
