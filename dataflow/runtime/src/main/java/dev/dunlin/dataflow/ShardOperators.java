package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.procedures.ObjectProcedure;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.operators.state.Floors;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The operators that one shard runs. It adds, updates and removes them as the plan changes. */
final class ShardOperators {
  private static final int AGE_EPOCHS = 256;

  /** Most late revisions are only minutes late, and each miss costs as much as a hundred hits. */
  private static final int AGES_PER_CACHE_AGE = 32;

  final DeferredInput deferredInput;
  final CacheEvictor evictor;
  final ExpiringOperators expiring = new ExpiringOperators();
  final CpuAccounts cpu = new CpuAccounts(this);
  final Halts halts = new Halts();
  final Map<RelationId, Running> tables = new TreeMap<>();

  /** The indexes by time, and their tests. */
  final Map<Integer, Running> timed = new TreeMap<>();

  private final ShardFlow.Shard shard;
  private final IntObjectHashMap<Running> operators = new IntObjectHashMap<>();
  private SharedPlan plan = new Graph().plan();
  private long cacheBytes;

  ShardOperators(ShardFlow.Shard shard) {
    this.shard = shard;
    deferredInput = new DeferredInput(operators, shard::state, halts);
    evictor = new CacheEvictor(operators, () -> shard.state().lookupCosts());
  }

  /** The plan that the shard has last switched to. */
  SharedPlan plan() {
    return plan;
  }

  Running get(int number) {
    return operators.get(number);
  }

  List<Running> all() {
    return plan.nodes().values().stream().map(node -> get(node.operator().number())).toList();
  }

  boolean has(int number) {
    return operators.containsKey(number);
  }

  long cacheBytes() {
    return cacheBytes;
  }

  void dropCaches() {
    operators.values().forEach((ObjectProcedure<Running>) Running::dropCaches);
  }

  /** Each epoch takes a few of the operators. */
  void age(long epoch) {
    for (int number = (int) (epoch % AGE_EPOCHS);
        number < plan.nextOperator();
        number += AGE_EPOCHS) {
      Running operator = operators.get(number);
      if (operator != null && operator.operatorInstance instanceof StatefulInstance holder) {
        if ((epoch / AGE_EPOCHS + number / AGE_EPOCHS) % AGES_PER_CACHE_AGE == 0) {
          holder.state.age();
        }
        deferredInput.age(operator);
      }
      // A join also fills the caches of the arrangements that it reads.
      if (operator != null) {
        operator.weigh();
      }
    }
  }

  /** Gives the operators the cutoffs of a cut. One that has halted has its own in the files. */
  void expireAt(long cut, Map<RelationId, TableHorizon> horizons) {
    expiring.forEachMoved(
        horizons,
        (operator, floor) -> {
          if (!halts.has(operator.number)) {
            var _ = operator.expireIn(cut, floor);
          }
        });
  }

  void switchTo(SharedPlan next, long epoch) {
    deferredInput.closeAll();
    boolean[] hasJoinMoved = {false};
    next.nodes()
        .compareWith(
            plan.nodes(),
            (before, after) -> {
              deferredInput.review(before, after);
              hasJoinMoved[0] |=
                  before != null
                      && after != null
                      && after.operator().step() instanceof Step.Join
                      && !before.operator().edges().equals(after.operator().edges());
              if (after == null) {
                remove(requireNonNull(before).operator(), epoch);
                return;
              } else if (before == null) {
                add(after, epoch);
              } else {
                update(operators.get(after.operator().number()), after);
              }
              expiring.review(operators.get(after.operator().number()), next);
            });
    next.views()
        .compareWith(
            plan.views(),
            (_, view) -> {
              if (view != null) {
                Running operator = operators.get(view.tail().source());
                int keyCount = operator.node.operator().step().keyTypes().size();
                operator.operatorInstance.want(Floors.of(view.tail().conditions(), keyCount));
              }
            });
    // A join may drop its rows only once the joins before it give exact times.
    if (!next.hasRetentionsOf(plan) || hasJoinMoved[0]) {
      next.nodes()
          .values()
          .forEach(node -> expiring.review(operators.get(node.operator().number()), next));
    }
    plan = next;
  }

  private void update(Running operator, Node node) {
    operator.node = node;

    if (node.hasFeeds()) {
      operator.operatorInstance.want(Floors.NONE);
    }
  }

  private void add(Node node, long epoch) {
    Running operator = new Running(node, epoch, shard, more -> cacheBytes += more);
    operators.put(operator.number, operator);
    if (node.operator().step() instanceof Step.Join join
        && join.storage() == Step.Join.Storage.RIGHT_ARRANGED) {
      ((JoinInstance) operator.operatorInstance)
          .readRightFrom(
              (JoinInstance) operators.get(join.right().getFirst().source()).operatorInstance);
    }
    update(operator, node);
    if (node.operator().step() instanceof Step.Table table) {
      tables.put(table.scan().relation(), operator);
    } else if (node.operator().step() instanceof Step.TimeTest || operator.isTimeIndex) {
      timed.put(operator.number, operator);
    }
  }

  private void remove(Operator operator, long epoch) {
    // A cut from before this plan may still lack the operator's rows.
    deferredInput.catchUp(operators.get(operator.number()));
    Running removed = operators.remove(operator.number());
    cacheBytes -= removed.bytes;
    expiring.remove(removed);
    removed.close(epoch);
    plan.lifetimes().forget(operator.number());
    halts.remove(operator.number());
    timed.remove(operator.number());
    if (operator.step() instanceof Step.Table table) {
      tables.remove(table.scan().relation());
    }
  }
}
