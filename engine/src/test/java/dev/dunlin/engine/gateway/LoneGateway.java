package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.Blanks;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.expr.Expr;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A gateway's writes, in a cluster with room for everything where only the test answers. */
final class LoneGateway implements Cluster, Loop {
  static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(1),
          "t",
          List.of(new Field("k", Type.BIGINT, false)),
          List.of(0),
          List.of(new Expr.Literal(Type.BIGINT, null)));

  final Deque<Message> sent = new ArrayDeque<>();
  final Writes writes;
  long nowMillis;
  final GatewayContext gatewayContext;
  long finished;
  long versionWithAllSaved;
  final CatalogHistory history = Blanks.history();

  LoneGateway() {
    Memory memory = new Memory(1L << 30, () -> false);
    gatewayContext =
        new GatewayContext(
            new Environment(
                this,
                null,
                null,
                null,
                List.of(),
                this,
                this,
                this,
                null,
                null,
                null,
                memory,
                new Random(1),
                null,
                () -> 0,
                () -> 0,
                () -> 0,
                null),
            /* hasLongEpochs= */ false);
    List<Member> members =
        IntStream.rangeClosed(1, 3)
            .mapToObj(n -> new Member(new NodeId(n), "node" + n, "machine" + n, "zone"))
            .toList();
    gatewayContext.setPlace(
        new GatewayContext.Place(new NodeId(1), new Ring(Founding.roster(members, 1, 4, false))));
    gatewayContext.setCluster(this);
    writes = new Writes(gatewayContext, () -> true);
  }

  static Batch keys(int count) {
    return Batch.inserts(List.of(new LongColumn(LongStream.range(0, count).toArray())), count);
  }

  static Command.Write pieceIn(Bytes command) {
    return (Command.Write) Command.decode(command.array());
  }

  CompletableFuture<Database.Saved> start(Mutation mutation, boolean returning, Caller caller) {
    return start(TABLE, mutation, returning, caller);
  }

  CompletableFuture<Database.Saved> start(
      Relation.Table table, Mutation mutation, boolean returning, Caller caller) {
    return start(new Database.Write(Optional.empty(), table, mutation, returning), caller);
  }

  CompletableFuture<Database.Saved> start(Database.Write write, Caller caller) {
    CompletableFuture<Database.Saved> result = new CompletableFuture<>();
    writes.start(
        new PendingWrite(
            SplitWrite.of(write, new WriteId("p", 1)), false, caller, gatewayContext, result));
    return result;
  }

  void changeRoster() {
    sent.clear();
    writes.resend();
  }

  @Override
  public void sendToOwner(ShardId shard, Message message) {
    sent.add(message);
  }

  @Override
  public EpochCatalog epochCatalog() {
    return history.epochCatalog();
  }

  @Override
  public EpochCatalog rulesAfter(long version) {
    return history.rulesAt(version + 1).orElseThrow();
  }

  @Override
  public BooleanSupplier reachMajority() {
    return () -> true;
  }

  @Override
  public long finished() {
    return finished;
  }

  @Override
  public long openEpoch() {
    return versionWithAllSaved;
  }

  @Override
  public void want(long version) {}

  @Override
  public boolean isShortOf(Shortage shortage) {
    return false;
  }

  @Override
  public double bytesCausedByRow() {
    return 0;
  }

  @Override
  public boolean isBehindWithCheckpoints() {
    return false;
  }

  @Override
  public ClusterTime time() {
    return ClusterTime.UNKNOWN;
  }

  @Override
  public long currentEpoch() {
    return finished() + 1;
  }

  @Override
  public void log(Command.ControlRecord controlRecord) {}

  @Override
  public void broadcast(Message.Ask ask) {}

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {}

  @Override
  public void execute(Runnable task) {
    task.run();
  }
}
