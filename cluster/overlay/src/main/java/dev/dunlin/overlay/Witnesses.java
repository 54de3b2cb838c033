package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.List;

/**
 * What makes a shard's log <em>wide</em>. A <em>witness</em> keeps only the log. The witnesses and
 * the replicas are the log's <em>keepers</em>, and a record is committed once a quorum of those has
 * synced it. So a few keepers may be slow or gone, and hold up nothing.
 *
 * <pre>
 * narrow      no witnesses. The three replicas commit
 * learning    witnesses get the records, and count for nothing       quorum 0, none needed
 * wide        any quorum of keepers commits                          quorum 4, 4 needed
 * narrowing   the replicas commit, once the wide terms are fenced    quorum 0, 4 needed
 * </pre>
 *
 * <p>{@link Witnessing} makes those steps, and {@link Shard#canRecoverFrom} says why they are safe.
 *
 * @param nodes the witnesses. In an active shard all are up
 * @param formers nodes that kept the wide log, and may have synced a record that too few present
 *     keepers have. They keep their copy until a later term has opened
 * @param veterans the keepers that have synced a term's opening record as witnesses, and have kept
 *     the log in the same process ever since. A complete replica is a veteran too, listed or not
 * @param quorum how many keepers commit a record, or 0 if that takes just the three replicas
 * @param veteransNeeded so many veterans include one of every quorum of every wide term, back to
 *     the last that is known to have opened. It is 0 if there is no such term
 * @param hasOpened whether the owner has reported a committed opening record, since the last change
 *     of the owner, the keepers or the quorum
 */
public record Witnesses(
    List<NodeId> nodes,
    List<NodeId> formers,
    List<NodeId> veterans,
    int quorum,
    int veteransNeeded,
    boolean hasOpened) {
  public static final Witnesses NONE = new Witnesses(List.of(), List.of(), List.of(), 0, 0, false);

  /** Whether a replica may lack a committed record, though it is complete. */
  public boolean isWide() {
    return veteransNeeded > 0;
  }

  /** Whether the owner is to report once its term has opened. */
  public boolean awaitOpening() {
    return isWide() && !hasOpened;
  }

  /** Whether all that a change of keepers began has ended. */
  public boolean areSettled() {
    return !awaitOpening() && veterans.containsAll(nodes) && (nodes.isEmpty() || quorum > 0);
  }
}
