package dev.dunlin.engine.api;

import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database.Commit;
import dev.dunlin.engine.api.Database.Defined;
import dev.dunlin.engine.machine.protocol.HotKey;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.access.User;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The calls of a {@link Database} that change definitions, and that watch and manage the cluster.
 */
public interface DatabaseAdmin {

  /**
   * Completes once the definition governs on every node, and a new view is live. Fails unless the
   * user whose id is {@code author} may make it.
   */
  CompletableFuture<Defined> define(Definition definition, long author);

  /** The same, for a client that connected in that tenure. It is refused if that has ended. */
  default CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return define(definition, author);
  }

  /** The same, by the administrator. */
  default CompletableFuture<Defined> define(Definition definition) {
    return define(definition, User.ADMIN.id());
  }

  /** The same, such that its outcome can be found after this node has failed. */
  CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket);

  /**
   * Says whether the definition with this ticket was made, and waits for one that builds. If it was
   * not, it never will be. The version may be later than its first.
   */
  CompletableFuture<Optional<Defined>> settle(Ticket ticket);

  /**
   * Asks that what {@link #define} began be given up. Its future then fails as canceled, unless the
   * definition has taken effect first.
   */
  void cancel(CompletableFuture<Defined> definition);

  /** The views that are building or suspended, as far as this node knows. */
  List<ViewState> viewStates();

  /** The keys that have lately made the most rows on each route, by every shard's samples. */
  CompletableFuture<List<HotKey>> hotKeys();

  /**
   * How many rows of each live view are in error. It answers within about a second, with the last
   * count of a view that takes longer, and without one that has never been counted.
   */
  default CompletableFuture<Map<RelationId, Long>> errorCounts() {
    return CompletableFuture.completedFuture(Map.of());
  }

  Backups backups();

  /** The heap that this node has, which sets the size of a {@link Commit}. */
  Memory memory();

  /** A view's operators and routes, as lines of text. */
  List<String> explain(RelationId view);

  /** For each scan of a query in turn, whether a read would scan it, or look it up and how. */
  List<List<String>> accessPaths(Query query);

  NodeStatus status();

  /** Whom recent versions waited for. It is there in an outage too. */
  VersionWaits versionWaits();

  default WriteWaits writeWaits() {
    return new WriteWaits();
  }

  /** Replaces the numbers that this node gives to any that asks for {@link #notes}. */
  void post(LongColumn note);

  /** What each node that serves clients has last posted. */
  CompletableFuture<Map<NodeId, LongColumn>> notes();

  CompletableFuture<Workings> workings();

  default LocalSessions localSessions() {
    return new LocalSessions();
  }

  /** What {@link LocalSessions#answer} gives on each node that serves clients. */
  default CompletableFuture<Map<NodeId, List<Activity>>> sessions(OptionalLong toCancel) {
    return CompletableFuture.completedFuture(Map.of());
  }

  /**
   * Asks that a member's shards be moved away, and that it then leave. The roster shows how far
   * that is.
   */
  void drain(NodeId node);

  /**
   * Asks that a member which is down be given up for good. The request lapses after a few seconds.
   *
   * @param force even if it may have the only copy of saved inputs
   */
  void remove(NodeId node, boolean force);

  /** Asks that the cluster go to the next level. The request lapses after a few seconds. */
  void raiseLevel(int level);
}
