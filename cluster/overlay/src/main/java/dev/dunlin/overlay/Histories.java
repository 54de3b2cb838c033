package dev.dunlin.overlay;

import dev.dunlin.core.Lists;
import java.util.List;
import java.util.OptionalLong;

/**
 * The points at which a cluster's logs may have lost their ends, because an operator gave up a
 * holder that some shard waited for. Each point begins a new <em>history</em>. They are numbered
 * from 0, and are the same for all shards, since one shard's inputs reach every shard's operators.
 *
 * <p>A new history uses the lost epochs' numbers again, for other inputs. So whatever is made from
 * the logs and kept, such as a checkpoint, must record the {@link #current} number, and may be used
 * only while {@link #keeps} says so.
 *
 * <p>A history begins in two rosters. In the first it is <em>pending</em>: the owners recover their
 * logs, close no epoch, and report the last one that all logs have closed. The second records that.
 *
 * @param forks where each history after the first left the one before
 * @param pendingSince the roster that gave up a holder, if its fork is yet to be found
 * @param lastOfFormat4 the last roster under which format 4 wrote the logs, whose commands look
 *     like later ones. It is 0 unless the cluster has come straight from that format
 */
public record Histories(List<Fork> forks, OptionalLong pendingSince, long lastOfFormat4) {
  public static final Histories FIRST = new Histories(List.of(), OptionalLong.empty(), 0);

  /**
   * Where two histories part.
   *
   * @param roster the one that gave up a holder. Every shard's group has opened its log since
   * @param commonEpoch the last epoch that is the same in both
   */
  public record Fork(long roster, long commonEpoch) {}

  public int current() {
    return forks.size();
  }

  public boolean isPending() {
    return pendingSince.isPresent();
  }

  /** The last epoch that the current history shares with that one. */
  public long sharedWith(int history) {
    return forks.stream().skip(history).mapToLong(Fork::commonEpoch).min().orElse(Long.MAX_VALUE);
  }

  /** Whether what was made in that history, from the epochs up to this one, is still true. */
  public boolean keeps(int history, long throughEpoch) {
    return throughEpoch <= sharedWith(history);
  }

  /** The roster with which the current history began, or 0. */
  public long firstRoster() {
    return forks.isEmpty() ? 0 : forks.getLast().roster();
  }

  Histories beginIn(long roster) {
    return new Histories(forks, OptionalLong.of(roster), lastOfFormat4);
  }

  Histories forkAfter(long commonEpoch) {
    Fork fork = new Fork(pendingSince.orElseThrow(), commonEpoch);
    return new Histories(Lists.concat(forks, List.of(fork)), OptionalLong.empty(), lastOfFormat4);
  }
}
