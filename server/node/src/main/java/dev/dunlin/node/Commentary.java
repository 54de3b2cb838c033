package dev.dunlin.node;

import dev.dunlin.core.Loop;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.overlay.Holdings;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.Supplier;

/** Tells the log what a node holds, whether it takes writes, and if not, what it waits for. */
final class Commentary {
  private static final System.Logger LOG = System.getLogger(Commentary.class.getName());
  private static final long LOOK_MILLIS = 250;

  /** Every new roster stops writes for a moment, which is no news. */
  private static final int UNREADY_LOOKS_MIN = 4;

  private static final int ADDRESSES_SHOWN = 5;

  private final Supplier<NodeStatus> source;
  private final Loop loop;
  private long rosterNumber;
  private int unreadyLooks;
  private boolean hasEnded;
  private String holding = "";
  private String state = "";

  Commentary(Supplier<NodeStatus> source, Loop loop) {
    this.source = source;
    this.loop = loop;
  }

  /** The node has left, and waits for nothing. */
  void end() {
    hasEnded = true;
  }

  void look() {
    if (hasEnded) {
      return;
    }
    NodeStatus status = source.get();
    if (status.roster().number() != rosterNumber) {
      rosterNumber = status.roster().number();
      Holdings own = Holdings.of(status.roster()).get(status.node());
      if (own != null) {
        holding =
            tell(
                holding,
                "node %d owns %d shards, and keeps %d, of which it is still copying %d"
                    .formatted(status.node().number(), own.owned(), own.kept(), own.copying()));
      }
    }
    unreadyLooks = status.ready() ? 0 : unreadyLooks + 1;
    if (status.ready()) {
      state = tell(state, "ready: taking writes");
    } else if (unreadyLooks >= UNREADY_LOOKS_MIN) {
      state = tell(state, "not taking writes: " + obstacle(status));
    }
    loop.schedule(LOOK_MILLIS, this::look);
  }

  private static String tell(String last, String line) {
    if (!line.equals(last)) {
      LOG.log(Level.INFO, line);
    }
    return line;
  }

  private static String obstacle(NodeStatus status) {
    Roster roster = status.roster();
    if (roster.member(status.node()).filter(Member::isUp).isEmpty()) {
      return "it waits for a majority of the members to take it in";
    }
    if (!roster.isActive()) {
      List<String> down =
          roster.members().stream()
              .filter(member -> !member.isUp())
              .map(Member::address)
              .limit(ADDRESSES_SHOWN)
              .toList();
      return "%d shards lack three live replicas, or one that is known to have all their inputs. %s"
          .formatted(
              roster.shards().stream().filter(shard -> !shard.active()).count(),
              down.isEmpty() ? "Add a node" : "Start " + String.join(", ", down));
    }
    if (roster.shards().stream().anyMatch(shard -> shard.owner().equals(status.node()))) {
      return "it is loading its shards, waits for another node's, or cannot reach a majority";
    }
    return roster.isServing(status.node())
        ? "it is loading the catalog, waits for the owners of the shards, or cannot reach a majority"
        : "it owns no shard";
  }
}
