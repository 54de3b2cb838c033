package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Whom a member that is up has to do with. */
final class Neighbours {
  private static final int OBSERVERS = 5;

  /** Up to this size, everyone observes everyone. */
  private static final int SMALL_CLUSTER = 9;

  private Neighbours() {}

  /**
   * Those that it observes: the members some steps on round a circle. The steps grow geometrically,
   * so that news of the whole cluster comes in a few hops.
   */
  static List<NodeId> subjects(View view, Member observer) {
    int count = view.up.size();
    int place = view.up.indexOf(observer);
    int subjectCount = count <= SMALL_CLUSTER ? count - 1 : OBSERVERS;
    List<NodeId> subjects = new ArrayList<>();
    int step = 0;
    for (int index = 0; index < subjectCount; index++) {
      step =
          Math.max(
              step + 1,
              (int) StrictMath.pow(count, (double) index / Math.max(OBSERVERS, subjectCount)));
      subjects.add(view.up.get((place + step) % count).id());
    }
    return subjects;
  }

  /** Those that it exchanges data with. Each of them has it for a partner too. */
  static Set<NodeId> partners(Roster roster, NodeId node) {
    Set<NodeId> partners = new TreeSet<>();
    for (Shard shard : roster.shards()) {
      if (shard.group().contains(node) || shard.formers().contains(node)) {
        partners.addAll(shard.holders());
      }
      // Any replica may lead the log.
      if (shard.group().contains(node)) {
        partners.addAll(shard.logHolders());
      } else if (shard.isLogHeldBy(node)) {
        partners.addAll(shard.group());
      }
    }
    if (roster.isReadable()) {
      Grid grid = new Grid(roster);
      Hosts hosts = Hosts.of(roster);
      if (grid.contains(node)) {
        partners.addAll(grid.neighbours(node));
        partners.addAll(hosts.guestsOf(node));
      }
      partners.add(hosts.hostOf(node));
    }
    partners.remove(node);
    return partners;
  }

  /** One end's pings test a link. This shares them out evenly. */
  static boolean isPinger(NodeId node, NodeId partner) {
    return (node.compareTo(partner) < 0) == ((node.number() + partner.number()) % 2 == 0);
  }
}
