package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Shows a leader that nobody had taken over by some {@linkplain Moments moment}, with no clock.
 *
 * <p>A later leader appends nothing until a quorum has synced its opening record, and those keepers
 * heed no earlier ballot. Any two quorums share a keeper. So if a quorum answers in this ballot
 * what was sent after a moment, no later leader had appended by then.
 *
 * <p>Every commit is such an answer. A {@link Note.Probe} gets one sooner, since it needs no sync.
 */
final class LeadProof {
  private record Sent(long lastIndex, InputLog.Lead shows) {}

  private final int shard;
  private final List<NodeId> keepers;
  private final int place;
  private final Quorum quorum;
  private final Post post;
  private final Moments moments;
  private final Deque<Sent> uncommitted = new ArrayDeque<>();

  /** For each keeper, the moment of its last probe, and of the last that it has answered. */
  private final long[] probed;

  private final long[] answered;

  private long wanted;
  private InputLog.Lead proven = InputLog.Lead.UNKNOWN;

  /** {@code place} is the leader's own among the keepers. */
  LeadProof(int shard, List<NodeId> keepers, int place, Quorum quorum, Post post, Moments moments) {
    this.shard = shard;
    this.keepers = keepers;
    this.place = place;
    this.quorum = quorum;
    this.post = post;
    this.moments = moments;
    probed = new long[keepers.size()];
    answered = new long[keepers.size()];
    answered[place] = Long.MAX_VALUE;
  }

  InputLog.Lead proven() {
    return proven;
  }

  /** Call before any keeper is sent the next records, of which the first is in this epoch. */
  void sending(long lastIndex, long firstEpoch) {
    uncommitted.add(new Sent(lastIndex, new InputLog.Lead(moments.end(), firstEpoch)));
  }

  void committed(long index) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().lastIndex() <= index) {
      var _ = takes(uncommitted.removeFirst().shows());
    }
  }

  /** Has {@link #probe} ask for a proof of the present moment. */
  void want() {
    wanted = moments.present();
  }

  /** A keeper has one probe on its way at most, so one that stalls is sent no more. */
  void probe() {
    if (wanted <= proven.moment()) {
      return;
    }
    long moment = 0;
    for (int keeper = 0; keeper < keepers.size(); keeper++) {
      if (keeper != place && answered[keeper] == probed[keeper] && probed[keeper] < wanted) {
        moment = moment == 0 ? moments.end() : moment;
        probed[keeper] = moment;
        post.send(keepers.get(keeper), new Note.Probe(shard, moment));
      }
    }
  }

  /** Says whether that proves more. */
  boolean hear(NodeId from, long moment, long openEpoch) {
    int keeper = keepers.indexOf(from);
    answered[keeper] = Math.max(answered[keeper], moment);
    return takes(new InputLog.Lead(quorum.committed(answered), openEpoch));
  }

  private boolean takes(InputLog.Lead shown) {
    boolean isLater = shown.moment() > proven.moment();
    proven = isLater ? shown : proven;
    return isLater;
  }
}
