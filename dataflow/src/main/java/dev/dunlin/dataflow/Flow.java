package dev.dunlin.dataflow;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.dataflow.StagePass.Addition;
import dev.dunlin.dataflow.normal.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Schedules one shard's stages. A new plan is a barrier: the shard finishes every earlier epoch,
 * and then switches, so all state always belongs to one plan.
 */
final class Flow implements ShardFlow {
  private static final int TURN_ROWS = 16_384;

  private final Shard shard;
  private final List<Epoch> open = new ArrayList<>();
  private final IntObjectHashMap<Running> operators = new IntObjectHashMap<>();
  private final Map<RelationId, Running> tables = new TreeMap<>();
  private final Sweeper sweeper = new Sweeper();
  private SharedPlan plan = new Graph().plan();
  private List<Cursor> cursors = List.of();
  private @Nullable Watchers watchers;
  private long lastOpened;
  private int turn;

  /** Where one stage has got to. */
  private static final class Cursor {
    final Stage stage;

    final List<Addition> additions = new ArrayList<>();
    long epoch;
    @Nullable StagePass pass;

    Cursor(Stage stage, long epoch) {
      this.stage = stage;

      this.epoch = epoch;
    }
  }

  Flow(Shard shard) {
    this.shard = shard;
  }

  @Override
  public void open(
      long epoch, Plan epochPlan, Set<RelationId> watched, Map<RelationId, Batch> tableChanges) {
    check(epoch == lastOpened + 1, "epoch %d opened after %d", epoch, lastOpened);
    lastOpened = epoch;
    sweeper.takeTurn(epoch);
    SharedPlan shared = (SharedPlan) epochPlan;
    if (watchers == null || !watchers.isFor(shared, watched)) {
      watchers = new Watchers(shared, watched);
    }
    open.add(new Epoch(epoch, shared, watchers, Map.copyOf(tableChanges)));
  }

  @Override
  public void deliver(int route, long epoch, List<Section> sections) {
    if (epoch > lastOpened - open.size()) {
      // A delivery includes this shard's own part, so its epoch has been opened. A repeat adds up
      // to
      // the same rows, and a stage begins each epoch only once.
      requireNonNull(findEpoch(epoch)).delivered[Stage.behind(route)] = sections;
    }
  }

  @Override
  public void load(Plan cutPlan, long store, Batch rows) {
    adopt((SharedPlan) cutPlan);
    operators.get(Intake.operatorOf(store)).holder.load(Intake.partOf(store), rows);
  }

  @Override
  public void loaded(Plan cutPlan, long epoch) {
    adopt((SharedPlan) cutPlan);
    lastOpened = epoch;
    cursors.forEach(cursor -> cursor.epoch = epoch + 1);
    plan.nodes().values().forEach(node -> operators.get(node.operator().number()).holder.loaded());
  }

  /** Stages take turns, so that a storm in one leaves the others their share of the thread. */
  @Override
  public boolean advance() {
    // Sweeping goes first, so that waiting input cannot pile up behind a shard that is never idle.
    long budgetRows = TURN_ROWS - sweeper.advance(TURN_ROWS);
    int idle = 0;
    while (!open.isEmpty() && budgetRows > 0) {
      if (!isCurrent(open.getFirst())) {
        switchTo(open.getFirst());
      } else if (idle == cursors.size()) {
        return false;
      }
      turn = (turn + 1) % cursors.size();
      Cursor cursor = cursors.get(turn);
      StagePass pass = cursor.pass == null ? begin(cursor) : cursor.pass;
      if (pass == null) {
        idle++;
        continue;
      }
      idle = 0;
      budgetRows -= pass.advance(budgetRows);
      cursor.pass = pass;
      if (pass.isFinished()) {
        finish(cursor, pass.epoch());
      }
    }
    return budgetRows <= 0;
  }

  @Override
  public boolean scan(RelationId view, long version, Consumer<Batch> rows) {
    ViewPlan viewPlan = plan.views().find(view.number());
    if (viewPlan == null) {
      return false;
    }
    Running operator = operators.get(viewPlan.tail().source());
    sweeper.catchUp(operator, version);
    operator.timeline.scan(version, batch -> viewPlan.derive(batch, rows));
    return true;
  }

  @Override
  public void forgetBefore(long version) {
    sweeper.forgetBefore(Math.min(version, lastOpened - open.size()));
  }

  @Override
  public long bytes() {
    long bytes = 0;
    for (ObjectCursor<Running> operator : operators.values()) {
      bytes += operator.value.holder.bytes();
    }
    return bytes;
  }

  private @Nullable StagePass begin(Cursor cursor) {
    Epoch epoch = findEpoch(cursor.epoch);
    if (epoch == null || !isCurrent(epoch)) {
      return null;
    }
    int stage = cursor.stage.number();
    List<Section> sections = epoch.delivered[stage];
    if (sections == null) {
      return null;
    }
    epoch.delivered[stage] = null;
    StagePass pass = new StagePass(epoch, operators, sweeper, shard);
    pass.accept(sections);
    if (stage == Stage.TABLES && !epoch.tableChanges.isEmpty()) {
      tables.forEach((id, table) -> {
        Batch changes = epoch.tableChanges.get(id);
        if (changes != null) {
          pass.add(table, 0, changes);
        }
      });
    }
    cursor.additions.forEach(pass::build);
    cursor.additions.clear();
    return pass;
  }

  private void finish(Cursor cursor, Epoch epoch) {
    cursor.pass = null;
    cursor.epoch++;
    epoch.finish(cursor.stage, shard);
    if (epoch.isFinished()) {
      open.removeFirst();
      shard.epochFinished(epoch.number);
    }
  }

  /** Switches to a plan and builds nothing: what the builds put into state is loaded. */
  @SuppressWarnings("ReferenceEquality") // A plan is the same object until it changes.
  private void adopt(SharedPlan next) {
    check(open.isEmpty(), "a load while an epoch is open");
    if (next != plan) {
      switchTo(new Epoch(lastOpened, next, new Watchers(next, Set.of()), Map.of()));
      cursors.forEach(cursor -> cursor.additions.clear());
    }
  }

  private void switchTo(Epoch epoch) {
    Map<Integer, Cursor> byStage = new LinkedHashMap<>();
    for (Stage stage : epoch.plan.stages()) {

      byStage.put(stage.number(), new Cursor(stage, epoch.number));
    }

    cursors = List.copyOf(byStage.values());
    Map<Integer, List<ViewPlan>> newViews =
        epoch.plan.views().notIn(plan.views()).stream()
            .collect(Collectors.groupingBy(view -> view.tail().source()));
    epoch
        .plan
        .nodes()
        .compareWith(
            plan.nodes(),
            (before, after) -> {
              if (after == null) {
                remove(requireNonNull(before).operator());
                return;
              }
              List<ViewPlan> views = newViews.getOrDefault(after.operator().number(), List.of());
              requireNonNull(byStage.get(after.operator().stage()))
                  .additions
                  .add(update(before, after, views, epoch));
            });
    plan = epoch.plan;
  }

  private Addition update(@Nullable Node before, Node after, List<ViewPlan> views, Epoch epoch) {
    Running operator =
        before == null ? add(after, epoch.number) : operators.get(after.operator().number());
    operator.node = after;
    IntTrie<Feed> oldFeeds = before == null ? new IntTrie<>() : before.feeds();
    List<Feed> replaced =
        oldFeeds.notIn(after.feeds()).stream()
            .filter(feed -> epoch.plan.nodes().find(feed.target()) != null)
            .toList();
    return new Addition(operator, after.feeds().notIn(oldFeeds), replaced, views);
  }

  private Running add(Node node, long epoch) {
    Running operator = new Running(node, epoch, shard);
    operators.put(operator.number, operator);
    if (node.operator().step() instanceof Step.Table table) {
      tables.put(table.scan().relation(), operator);
    }
    return operator;
  }

  private void remove(Operator operator) {
    sweeper.untrack(operators.remove(operator.number()));
    if (operator.step() instanceof Step.Table table) {
      tables.remove(table.scan().relation());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A plan is the same object until it changes.
  private boolean isCurrent(Epoch epoch) {
    return epoch.plan == plan;
  }

  private @Nullable Epoch findEpoch(long number) {
    long place = number - (lastOpened + 1 - open.size());
    return place >= 0 && place < open.size() ? open.get((int) place) : null;
  }
}
