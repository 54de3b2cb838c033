package dev.dunlin.client;

import dev.dunlin.core.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * What a node says of itself.
 *
 * @param node negative until it is a member
 * @param ready whether it has recovered, and takes writes
 * @param version the newest position that all its shards have finished
 * @param rosterNumber of the newest roster that it knows, or 0
 * @param roster the members in that roster
 * @param processId as its operating system numbers it
 * @param cores the cores that its process may use
 * @param cpuNanos the CPU time that its process has used
 */
public record NodeInfo(
    NodeId node,
    boolean ready,
    long version,
    long rosterNumber,
    List<MemberInfo> roster,
    long processId,
    int cores,
    long cpuNanos,
    long heapUsedBytes,
    long heapBytesMax) {

  /** Every member's address, as host:port. */
  public List<String> members() {
    return roster.stream().map(MemberInfo::address).toList();
  }

  public Optional<MemberInfo> member(NodeId id) {
    return roster.stream().filter(member -> member.node().equals(id)).findAny();
  }
}
