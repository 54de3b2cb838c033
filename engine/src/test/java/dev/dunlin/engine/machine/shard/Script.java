package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.RandomPlans;
import dev.dunlin.dataflow.Scan;
import dev.dunlin.engine.Blanks;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.expr.Expr;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/** A cluster's logs: each epoch's writes for each shard, and the notices that govern the next. */
final class Script {
  static final NodeId GATEWAY = new NodeId(1);

  final Ring ring;

  /** By epoch, then by shard. Epoch 0 has none. */
  private final List<List<List<byte[]>>> writes = new ArrayList<>();

  private final List<List<Bytes>> notices = new ArrayList<>();
  private final CatalogHistory catalogHistory = Blanks.history();
  private List<Bytes> openNotices = new ArrayList<>();
  private long nextTicket = 1;

  Script(int shardCount) {
    List<Member> members =
        IntStream.rangeClosed(1, shardCount)
            .mapToObj(n -> new Member(new NodeId(n), "node" + n, "machine" + n, "zone"))
            .toList();
    ring = new Ring(Founding.roster(members, 1, 4, false));
    openEpoch();
    openEpoch();
    notice(new Command.Upgrade(Level.NEWEST));
  }

  /** Tables that are revised, and views, watches and one more table that come and go. */
  static Script random(Random random, int epochCount, int rowsMax, int keyCount) {
    Script script = new Script(3 + random.nextInt(2));
    RandomPlans plans = new RandomPlans(random);
    RandomPlans.TABLES.forEach(id -> script.createTable("t" + id.number()));
    script.closeEpoch();
    List<Runnable> earlier = new ArrayList<>();
    while (script.epochCount() < epochCount) {
      for (Relation relation : script.relations()) {
        if (relation instanceof Relation.Table && random.nextInt(4) > 0) {
          Batch rows = plans.revise(relation.id(), 1 + random.nextInt(rowsMax), keyCount);
          Mutation mutation =
              random.nextInt(6) == 0 && !rows.isEmpty()
                  ? new Mutation.Insert(Batch.inserts(rows.slice(0, 1).columns(), 1), false)
                  : new Mutation.Put(rows);
          WriteId id = new WriteId("producer" + random.nextInt(3), earlier.size());
          boolean returning = random.nextInt(4) == 0;
          earlier.add(() -> script.write(id, relation.id(), returning, mutation));
          earlier.getLast().run();
          earlier.get(random.nextInt(earlier.size())).run();
        }
      }
      if (script.epochCount() == 1 || random.nextInt(3) == 0) {
        script.changeRules(random, plans);
      }
      script.steerBuilds(random);
      if (random.nextInt(4) == 0) {
        script.notice(new Command.Cut());
      }
      script.closeEpoch();
    }
    return script;
  }

  long epochCount() {
    return notices.size();
  }

  Plan planAt(long epoch) {
    return catalogHistory.rulesAt(epoch).orElseThrow().plan();
  }

  List<byte[]> writes(long epoch, int shard) {
    return writes.get((int) epoch).get(shard);
  }

  /** All the epochs' rules, with plans of their own, as another node would have them. */
  CatalogHistory newLedger() {
    CatalogHistory fresh = Blanks.history();
    notices.forEach(fresh::close);
    return fresh;
  }

  void createTable(String name) {
    List<Expr> defaults =
        RandomPlans.TABLE_TYPES.stream().<Expr>map(type -> new Expr.Literal(type, null)).toList();
    create(
        new Relation.Table(
            new RelationId(0), name, fields(RandomPlans.TABLE_TYPES), List.of(0), defaults));
  }

  void createView(Rel query) {
    create(
        new Relation.View(
            new RelationId(0),
            "v" + nextTicket,
            fields(query.types()),
            Optional.empty(),
            Relation.View.Text.NONE,
            query));
  }

  void notice(Command notice) {
    openNotices.add(new Bytes(notice.encode()));
  }

  void write(WriteId id, RelationId table, boolean returning, Mutation mutation) {
    Batch rows = mutation.rows();
    Buckets byShard = byShard(rows, List.of(0));
    for (int shard = 0; shard < ring.roster().shards().size(); shard++) {
      if (byShard.size(shard) > 0) {
        Mutation piece = mutation.withRows(byShard.take(rows, shard));
        writes
            .getLast()
            .get(shard)
            .add(
                new Command.Write(
                        GATEWAY,
                        nextTicket++,
                        id,
                        0,
                        Command.Write.END,
                        ring.roster().shards().get(shard).id(),
                        table,
                        returning ? Command.Report.ROWS : Command.Report.COUNT,
                        piece)
                    .encode());
      }
    }
  }

  void logEverywhere(Command command) {
    writes.getLast().forEach(log -> log.add(command.encode()));
  }

  void closeEpoch() {
    catalogHistory.close(openNotices);
    notices.add(openNotices);
    openNotices = new ArrayList<>();
    openEpoch();
  }

  Buckets byShard(Batch rows, List<Integer> key) {
    return new Buckets(
        Arrays.stream(Hashing.hash(rows.columns(key), rows.size()))
            .mapToInt(ring::indexOf)
            .toArray(),
        ring.roster().shards().size());
  }

  private void openEpoch() {
    writes.add(ring.roster().shards().stream().<List<byte[]>>map(_ -> new ArrayList<>()).toList());
  }

  private List<Relation> relations() {
    return catalogHistory.epochCatalog().catalog().relations();
  }

  private void steerBuilds(Random random) {
    EpochCatalog epochCatalog = catalogHistory.epochCatalog();
    if (random.nextInt(15) == 0) {
      order(
          new BuildOrder.Large(RandomPlans.TABLES.get(random.nextInt(RandomPlans.TABLES.size()))));
    }
    // Most of these operators are no join that can move.
    for (int operator = writes.size() % 2; operator < 40; operator += 2) {
      order(
          (writes.size() + operator) % 8 == 0
              ? new BuildOrder.Gather(operator)
              : new BuildOrder.Spread(operator));
    }
    for (Scan scan : epochCatalog.plan().scans()) {
      order(new BuildOrder.Move(scan.operator(), scan.cursor() + random.nextLong(Scan.TURN)));
    }
    for (ViewChange change : epochCatalog.building()) {
      change.views().forEach(view -> order(new BuildOrder.Pass(view.id())));
    }
  }

  void order(BuildOrder order) {
    notice(new Command.Build(order));
  }

  private void changeRules(Random random, RandomPlans plans) {
    List<Relation.View> views =
        relations().stream()
            .filter(Relation.View.class::isInstance)
            .map(Relation.View.class::cast)
            .toList();
    for (int count = 1 + random.nextInt(8); count > 0; count--) {
      Relation some = relations().get(random.nextInt(relations().size()));
      switch (random.nextInt(10)) {
        case 0 -> createTable("passing");
        case 1 -> drop("passing", false);
        case 2 -> drop(some.name(), true);
        case 3, 4, 5 -> {
          Command.Interest interest =
              List.of(Command.Interest.PUSH, Command.Interest.KEEP, Command.Interest.NONE)
                  .get(random.nextInt(5) / 2);
          notice(new Command.Watch(GATEWAY, nextTicket++, some.id(), interest));
        }
        default -> createView(plans.plan(random.nextInt(4), views));
      }
    }
  }

  private void create(Relation relation) {
    notice(new Command.Define(nextTicket++, new Definition.Create(relation, true)));
  }

  private void drop(String name, boolean isView) {
    notice(
        new Command.Define(
            nextTicket++,
            new Definition.Drop(
                List.of(name),
                isView ? Relation.Kind.MATERIALIZED_VIEW : Relation.Kind.TABLE,
                true,
                true)));
  }

  private static List<Field> fields(List<Type> types) {
    return IntStream.range(0, types.size())
        .mapToObj(c -> new Field("c" + c, types.get(c), true))
        .toList();
  }
}
