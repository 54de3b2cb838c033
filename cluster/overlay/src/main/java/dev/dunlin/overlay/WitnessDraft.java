package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One shard's {@link Witnesses} while a roster is being edited. */
final class WitnessDraft {
  final List<NodeId> nodes;
  final Set<NodeId> formers;
  final Set<NodeId> veterans;
  private int quorum;
  private int veteransNeeded;
  private boolean hasOpened;

  WitnessDraft(Witnesses before) {
    nodes = new ArrayList<>(before.nodes());
    formers = new TreeSet<>(before.formers());
    veterans = new TreeSet<>(before.veterans());
    quorum = before.quorum();
    veteransNeeded = before.veteransNeeded();
    hasOpened = before.hasOpened();
  }

  int quorum() {
    return quorum;
  }

  int veteransNeeded() {
    return veteransNeeded;
  }

  /**
   * The present keepers have committed an opening record. It follows every record that earlier
   * terms committed, so the next recovery only has to find that one, and earlier terms' keepers and
   * quorums no longer matter.
   */
  void noteOpened() {
    formers.clear();
    veteransNeeded = veteransNeededWith(nodes.size(), quorum);
    hasOpened = veteransNeeded > 0;
  }

  /** The owner, a keeper or the quorum has changed. */
  void noteChange() {
    hasOpened = false;
  }

  void seat(NodeId node) {
    nodes.add(node);
    formers.remove(node);
    setQuorum(quorum);
  }

  /** A witness or a replica stops keeping the log. */
  void noteLeft(NodeId node) {
    nodes.remove(node);
    veterans.remove(node);
    if (veteransNeeded > 0) {
      formers.add(node);
    }
    noteChange();
  }

  /** A witness that becomes a replica never ceases to be a keeper, so it stays a veteran. */
  void noteNewReplica(NodeId node) {
    nodes.remove(node);
    formers.remove(node);
    noteChange();
  }

  /** These nodes are no longer members. */
  void forget(Collection<NodeId> gone) {
    if (nodes.removeAll(gone)) {
      noteChange();
    }
    formers.removeAll(gone);
    veterans.removeAll(gone);
  }

  void setQuorum(int next) {
    quorum = next;
    veteransNeeded = Math.max(veteransNeeded, veteransNeededWith(nodes.size(), quorum));
    noteChange();
  }

  /** The keepers outside a set of this size are too few to be a quorum. */
  static int veteransNeededWith(int witnessCount, int quorum) {
    return quorum == 0 ? 0 : Math.max(1, Founding.GROUP_SIZE + witnessCount - quorum + 1);
  }

  Witnesses build() {
    return new Witnesses(
        List.copyOf(nodes),
        List.copyOf(formers),
        List.copyOf(veterans),
        quorum,
        veteransNeeded,
        hasOpened);
  }
}
