package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one shard can tell of builds, runaways and hot keys. It differs from run to run, so it takes
 * effect only through what is logged because of it.
 *
 * @param preparing whether a scan would be held up if its cursor moved now
 * @param passed the views on trial that have all their input, and have not halted
 * @param halts for each halted operator that views are read from, the first epoch that it lacks
 * @param swelling the joins whose result here has grown well past their input
 * @param exploding those of them whose result has grown past all reason
 * @param bytes the state of each operator that comes after a join that multiplies
 * @param joins the many-to-one joins that may have to go to another layout
 */
public record Survey(
    boolean preparing,
    List<RelationId> passed,
    SortedMap<Integer, Long> halts,
    List<Integer> swelling,
    List<Integer> exploding,
    Map<Integer, Long> bytes,
    List<Join> joins,
    Optional<Values> values) {
  /** An aggregate that can be split, and how far one of its groups leads this shard's input. */
  public record Values(int operator, long leadRows) {}

  /**
   * A join on this shard.
   *
   * @param leadRows how far one key is ahead of all the others together, on the many side
   * @param oneSideRows the size of the other side, in which a very wide row counts as several
   */
  public record Join(int operator, JoinLayout layout, long leadRows, long oneSideRows) {}

  /** The pairs for each stored row past which a join explodes, if it has many pairs in all. */
  private static final int EXPLODING_PAIRS_PER_ROW = 1_000;

  private static final long SWELLING_PAIRS_MIN = 1_000;
  private static final long EXPLODING_PAIRS_MIN = 32_000_000;

  static Survey of(
      SharedPlan plan,
      long finished,
      IntObjectHashMap<Running> operators,
      Halts halted,
      HotValues hotValues,
      boolean preparing,
      boolean measure) {
    List<RelationId> passed =
        plan.fills().onTrial().stream()
            .filter(view ->
                !plan.fills().filling().contains(plan.tailOf(view))
                    && !halted.has(plan.tailOf(view)))
            .toList();
    Survey survey =
        new Survey(
            preparing,
            passed,
            new TreeMap<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new TreeMap<>(),
            joins(plan, operators),
            hotValues.survey(plan));
    // This runs in every epoch, so it walks the plan only when there is something to find.
    boolean walks = measure || !halted.operators().isEmpty();
    for (int number : walks ? plan.downstream(plan.multiplying()) : plan.multiplying()) {
      Running operator = operators.get(number);
      if (operator == null) {
        continue;
      }
      if (operator.node.viewCount() > 0 && halted.firstEpochOf(number) <= finished) {
        survey.halts.put(number, halted.firstEpochOf(number));
      }
      if (measure) {
        survey.bytes.put(number, operator.holder.storedBytes());
        operator.holder.tiers(cold -> survey.bytes.merge(number, cold.thawedBytes(), Long::sum));
      }
      if (operator.holder instanceof JoinHolder join && plan.multiplying().contains(number)) {
        if (join.pairsGained() > SWELLING_PAIRS_MIN + Fuse.PAIRS_PER_ROW * join.rowCount()) {
          survey.swelling.add(number);
        }
        if (join.pairsGained() > EXPLODING_PAIRS_MIN + EXPLODING_PAIRS_PER_ROW * join.rowCount()) {
          survey.exploding.add(number);
        }
      }
    }
    return survey;
  }

  private static List<Join> joins(SharedPlan plan, IntObjectHashMap<Running> operators) {
    List<Join> joins = new ArrayList<>();
    for (Inlet inlet : plan.inletsByLane().values()) {
      if (inlet instanceof Inlet.JoinSide side
          && side.side() == 0
          && operators.containsKey(side.join())
          && operators.get(side.join()).holder instanceof JoinHolder holder
          && (holder.hasLeadingKey()
              || operators.get(side.join()).node.operator().inlets().size() > JoinLayout.SIDES)) {
        Spreading.of(side.join(), plan.nodes())
            .filter(join -> join.canSpread() || join.layout() == JoinLayout.SPREAD)
            .ifPresent(join -> joins.add(holder.survey(side.join(), join.layout())));
      }
    }
    return joins;
  }
}
