package dev.dunlin.store;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps one shard within its part of a node's {@link StateBudget}, by moving its least used rows to
 * disk. It works in steps of about a millisecond, at a pace that follows the shard's input.
 */
public final class Spiller {
  /** Each time that it is over the budget, it frees this part of its state beyond the excess. */
  private static final int FREED_PART = 8;

  /** A container that is used more than once for this many bytes goes to disk only if it must. */
  private static final int BUSY_BYTES_PER_USE = 128;

  /** What one more run on disk costs, counted in reads. */
  private static final int RUN_COST_USES = 256;

  /** How many times its size a change may cost in eviction and merging, before that has to wait. */
  private static final int WORK_FACTOR = 2;

  private static final double EVICTION_PACE_MIN = 0.2;
  private static final int COLD_PART_MAX = 2;
  private static final int SAVED_PART_MIN = 32;
  private static final int IDLE_STEPS = 4;
  private static final int CREDIT_STEPS_MAX = 32;

  private final StateBudget budget;
  private final Shelf shelf;
  private final Consumer<Consumer<Tier>> containers;

  /** Those that have had rows on disk, in the order of their turns. */
  private final SequencedSet<Tier> spilled = new LinkedHashSet<>();

  private final Deque<Tier> victims = new ArrayDeque<>();
  private long stateBytes;
  private long evictionCreditBytes;
  private long mergeCreditBytes;
  private long periodBytes;
  private boolean isWatching;
  private boolean wasUrgent;

  /** Those that may have work. The others are passed over until the next input or weighing. */
  private final Deque<Tier> due = new ArrayDeque<>();

  /** {@code containers} gives the tiers of all the shard's state. */
  public Spiller(StateBudget budget, Consumer<Consumer<Tier>> containers) {
    this.budget = budget;
    this.containers = containers;
    shelf = new Shelf(budget.disk, Grain.of(budget.bytesMax()));
  }

  /** Takes what the shard's containers now weigh, and returns that with its own memory. */
  public long weighed(long containerBytes) {
    long bytes = containerBytes + shelf.heldBytes();
    budget.add(bytes - stateBytes);
    stateBytes = bytes;
    // Even an idle shard gets on with its work.
    long idleBytes = (long) IDLE_STEPS * shelf.grain.stepBytes();
    evictionCreditBytes = topUp(evictionCreditBytes, idleBytes);
    mergeCreditBytes = topUp(mergeCreditBytes, idleBytes);
    boolean isOver = victims.isEmpty() && budget.excess(bytes) > 0;
    boolean startsWatch = !isWatching && budget.isNear();
    if (isOver || startsWatch || !spilled.isEmpty()) {
      Set<Tier> tiers = new LinkedHashSet<>();
      containers.accept(tiers::add);
      closeAllBut(tiers);
      // Expiry may have begun to wait for old rows, with no input since.
      wake();
      if (isOver) {
        halveAFilter();
        choose(tiers, budget.excess(bytes));
      }
      // While writes are refused, no key may seem to have gone out of use.
      if ((isOver && periodBytes > bytes / FREED_PART) || startsWatch) {
        isWatching = true;
        periodBytes = 0;
        tiers.forEach(Tier::startPeriod);
      }
    }
    return bytes;
  }

  /** The shard has taken this much input, in decoded bytes. */
  public void credit(long changeBytes) {
    mergeCreditBytes = topUp(mergeCreditBytes, WORK_FACTOR * changeBytes);
    creditLoad(changeBytes);
  }

  /** The same for rows of a checkpoint. Few keys are asked for in a load, so merges can wait. */
  public void creditLoad(long changeBytes) {
    periodBytes += changeBytes;
    // A pass that went as fast as it could would take most of a core for seconds.
    double pace = WORK_FACTOR * Math.clamp(budget.lag(), EVICTION_PACE_MIN, 1);
    evictionCreditBytes = topUp(evictionCreditBytes, (long) (pace * (double) changeBytes));
    wake();
  }

  private void wake() {
    if (due.isEmpty()) {
      due.addAll(spilled);
    }
  }

  /** Whether {@link #advance} may find anything to do. */
  public boolean hasWork() {
    return !victims.isEmpty() || !due.isEmpty();
  }

  /** Whether its work cannot wait for the thread to be idle. */
  public boolean isBehind() {
    return wasUrgent || (!victims.isEmpty() && budget.lag() >= 1);
  }

  /** Does a step of work, and says whether there was one that it could afford. */
  public boolean advance() {
    wasUrgent = false;
    return shelf.retry() || evict() || tidy();
  }

  public long diskBytes() {
    return shelf.diskBytes();
  }

  /** The shard is gone. */
  public void close() {
    budget.add(-stateBytes);
    stateBytes = 0;
    shelf.close();
  }

  /** Work that could not wait leaves no more than a step's debt. */
  private long topUp(long creditBytes, long earnedBytes) {
    long step = shelf.grain.stepBytes();
    return Math.min(
        Math.max(creditBytes, -step) + earnedBytes,
        Math.max(CREDIT_STEPS_MAX * step, Math.max(creditBytes, earnedBytes)));
  }

  private boolean evict() {
    if (victims.isEmpty() || (evictionCreditBytes <= 0 && budget.lag() < 1)) {
      return false;
    }
    Tier victim = victims.getFirst();
    if (!victim.isPassing()) {
      spilled.add(victim);
      victim.beginPass(shelf);
    }
    boolean worked = victim.evict();
    evictionCreditBytes -= worked ? shelf.grain.stepBytes() : 0;
    if (!victim.isPassing()) {
      due.add(victims.removeFirst());
    }
    return worked;
  }

  private boolean tidy() {
    for (int left = due.size(); left > 0; left--) {
      Tier tier = due.removeFirst();
      wasUrgent = tier.prepare() || (tier.isUntidy() && tier.tidy());
      if (wasUrgent || (mergeCreditBytes > 0 && tier.tidy())) {
        mergeCreditBytes -= shelf.grain.stepBytes();
        // The others get a look too, in case one of them cannot wait.
        due.addAll(due.isEmpty() ? spilled : List.of(tier));
        return true;
      }
    }
    return false;
  }

  /**
   * Once cold rows take much of the memory, more reads for new keys cost less than ever smaller
   * runs. Each halved filter adds as many, so the largest goes first.
   */
  private void halveAFilter() {
    long coldBytes = spilled.stream().mapToLong(Tier::bytes).sum();
    if (coldBytes > stateBytes / COLD_PART_MAX) {
      spilled.stream()
          .flatMap(tier -> tier.store().runs().stream())
          .filter(run -> run.spareBytes() > coldBytes / SAVED_PART_MIN)
          .max(Comparator.comparingLong(Run::spareBytes))
          .ifPresent(Run::halveFilter);
    }
  }

  /** Those first whose bytes save the fewest reads. */
  private void choose(Set<Tier> tiers, long excessBytes) {
    record Candidate(Tier tier, long bytes) {}
    List<Candidate> candidates =
        tiers.stream()
            .map(tier -> new Candidate(tier, tier.hotBytes()))
            .filter(each -> each.bytes() > shelf.grain.blockBytes())
            .sorted(
                Comparator.comparingDouble(
                    each -> (double) (each.tier().uses() + RUN_COST_USES) / each.bytes()))
            .toList();
    long bytes = 0;
    for (Candidate next : candidates) {
      boolean isBusy = next.tier().uses() * BUSY_BYTES_PER_USE > next.bytes();
      if (bytes >= excessBytes + (isBusy ? 0 : stateBytes / FREED_PART)) {
        return;
      }
      victims.add(next.tier());
      bytes += next.bytes();
    }
  }

  private void closeAllBut(Set<Tier> live) {
    spilled.stream().filter(tier -> !live.contains(tier)).forEach(Tier::close);
    spilled.retainAll(live);
    victims.retainAll(live);
    due.retainAll(live);
  }
}
