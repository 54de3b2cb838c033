package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many shards a member has a part in.
 *
 * @param kept those whose group it is in, owned or not
 * @param copying those of the kept of which it is not yet a complete replica
 * @param unsecured those that it holds, or held last, and that could not recover without it. It may
 *     have the only copy of some of their inputs
 */
public record Holdings(int owned, int kept, int copying, int unsecured) {
  private static final Holdings NONE = new Holdings(0, 0, 0, 0);

  /** Has an entry for every member. */
  public static Map<NodeId, Holdings> of(Roster roster) {
    Map<NodeId, Holdings> all = new TreeMap<>();
    roster.members().forEach(member -> all.put(member.id(), NONE));
    for (Shard shard : roster.shards()) {
      for (NodeId holder : shard.logHolders()) {
        all.merge(holder, inOne(shard, holder), Holdings::plus);
      }
    }
    return all;
  }

  public static Holdings of(Roster roster, NodeId node) {
    return roster.shards().stream()
        .filter(shard -> shard.isLogHeldBy(node))
        .map(shard -> inOne(shard, node))
        .reduce(NONE, Holdings::plus);
  }

  private static Holdings inOne(Shard shard, NodeId node) {
    int place = shard.group().indexOf(node);
    return new Holdings(
        place == 0 ? 1 : 0,
        place >= 0 ? 1 : 0,
        place >= 0 && !shard.complete().contains(node) ? 1 : 0,
        shard.canRecoverFrom(other -> !other.equals(node)) ? 0 : 1);
  }

  private Holdings plus(Holdings other) {
    return new Holdings(
        owned + other.owned,
        kept + other.kept,
        copying + other.copying,
        unsecured + other.unsecured);
  }
}
