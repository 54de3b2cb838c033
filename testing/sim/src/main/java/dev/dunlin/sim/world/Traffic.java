package dev.dunlin.sim.world;

import dev.dunlin.engine.TrafficClass;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What each machine has sent and been sent, over some stretch of a run. */
public final class Traffic {
  /** The counts of a node. A message counts for its sender and for its receiver. */
  public record Load(double links, double messages, double bytes) {
    public Load dividedBy(double times) {
      return new Load(links, messages / times, bytes / times);
    }
  }

  private static final class Tally {
    final Set<Machine> peers = new HashSet<>();
    long messages;
    long bytes;
  }

  private record Way(Machine from, Machine to, TrafficClass lane) {}

  private final Map<Machine, Tally> tallies = new HashMap<>();
  private final Set<Way> waysOfTask = new HashSet<>();
  private long taskMicros;
  private long frameCount;

  /** A frame is what one task sends on one connection. A real node may join several tasks' too. */
  public long frameCount() {
    return frameCount;
  }

  public Load mean() {
    return new Load(
        tallies.values().stream().mapToLong(each -> each.peers.size()).average().orElse(0),
        tallies.values().stream().mapToLong(each -> each.messages).average().orElse(0),
        tallies.values().stream().mapToLong(each -> each.bytes).average().orElse(0));
  }

  /** Each count is that of the node which has most of it. */
  public Load most() {
    return new Load(
        (double) tallies.values().stream().mapToLong(each -> each.peers.size()).max().orElse(0),
        (double) tallies.values().stream().mapToLong(each -> each.messages).max().orElse(0),
        (double) tallies.values().stream().mapToLong(each -> each.bytes).max().orElse(0));
  }

  void count(Machine from, Machine to, byte[] message, long nowMicros) {
    countAt(from, to, message.length);
    countAt(to, from, message.length);
    if (nowMicros != taskMicros) {
      taskMicros = nowMicros;
      waysOfTask.clear();
    }
    frameCount += waysOfTask.add(new Way(from, to, TrafficClass.of(message))) ? 1 : 0;
  }

  private void countAt(Machine machine, Machine peer, int bytes) {
    Tally tally = tallies.computeIfAbsent(machine, _ -> new Tally());
    tally.peers.add(peer);
    tally.messages++;
    tally.bytes += bytes;
  }
}
