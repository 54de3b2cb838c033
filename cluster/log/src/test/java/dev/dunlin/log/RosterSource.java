package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import java.util.Set;

/** Decides the rosters of a seeded run. */
interface RosterSource {
  Roster last();

  /** The next, in which these nodes are down. It may also move what it need not. */
  Roster next(Set<NodeId> down, double moveChance);
}
