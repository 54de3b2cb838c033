package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.List;
import java.util.Map;

/**
 * How far an upgrade has come. A level numbers a release's formats and rules, and a release also
 * runs at the level before its own, exactly as the earlier release did.
 *
 * <p>This is in the roster, and not in the catalog, because a roster names every process that may
 * act. So the decision that raises the floor also shows that no process of an earlier release acts,
 * and none can slip in between a check and the raise.
 *
 * @param floor the cluster's level. Nodes send and store nothing of a higher one, and the roster
 *     names no process that cannot run at it
 * @param ahead the members whose last named process can also run at the next level
 */
public record Levels(int floor, List<NodeId> ahead) {
  /** Earlier releases ran beside no other. Their rosters are read as being of this level. */
  public static final Levels FIRST = at(9);

  public static Levels at(int floor) {
    return new Levels(floor, List.of());
  }

  public int newestOf(NodeId member) {
    return ahead.contains(member) ? floor + 1 : floor;
  }

  /** The members that keep the floor from rising. One that is down counts as it last ran. */
  public List<Member> behind(List<Member> members) {
    return members.stream().filter(member -> !ahead.contains(member.id())).toList();
  }

  /**
   * The levels of the next roster, at the same floor.
   *
   * @param started the releases of the processes that it names for the first time, by address
   */
  public Levels among(List<Member> members, Map<String, LevelRange> started) {
    return new Levels(
        floor,
        members.stream()
            .filter(member -> {
              LevelRange release = started.get(member.address());
              return release == null ? ahead.contains(member.id()) : release.contains(floor + 1);
            })
            .map(Member::id)
            .toList());
  }
}
