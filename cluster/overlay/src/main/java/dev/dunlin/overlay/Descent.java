package dev.dunlin.overlay;

import dev.dunlin.core.Lists;
import java.util.List;
import java.util.Optional;

/**
 * Tells whether one roster follows from another, which their numbers cannot.
 *
 * <p>Restarted members may all have old folders. They then decide a roster that was decided before,
 * and rosters go on in two branches. Only a vote that had to trust restarted members can begin a
 * branch, so each such vote leaves a mark in all the rosters that follow from it.
 *
 * @param since the roster that the last salvage made, or 0. It overrules all earlier ones
 * @param revivals the marks since then, oldest first
 */
public record Descent(long since, List<Revival> revivals) {
  public static final Descent NONE = new Descent(0, List.of());

  /**
   * A roster whose vote had to trust restarted members.
   *
   * @param token a random number
   * @param isForced whether an operator gave up a member that the vote would have waited for
   */
  public record Revival(long roster, long token, boolean isForced) {}

  /** How a roster stands to another of its cluster. */
  public enum Kinship {
    /** The one with the higher number follows from the other. */
    ONE_LINE,
    /** They are on two branches, and this one's is to go on. */
    PREVAILS,
    /** They are on two branches, and this one's is to stop. */
    YIELDS
  }

  public Descent with(Revival next) {
    return new Descent(since, Lists.concat(revivals, List.of(next)));
  }

  /** Two rosters of one number are the same if this is. */
  public long branch() {
    return revivals.isEmpty() ? since : revivals.getLast().token();
  }

  /**
   * The branch that was revived where the other went on lacks saved inputs, so it yields, unless an
   * operator chose to do without them. Both sides come to the same answer.
   */
  public static Kinship kinship(Roster own, Roster other) {
    Optional<Revival> mine = firstUnshared(own, other);
    Optional<Revival> theirs = firstUnshared(other, own);
    if (mine.isEmpty() && theirs.isEmpty()) {
      return Kinship.ONE_LINE;
    }
    long parting = Math.min(numberOf(mine), numberOf(theirs));
    int order = Integer.compare(claim(mine, parting), claim(theirs, parting));
    if (order == 0) {
      // Both began at a cold start. What hides a branch from old members is that it has new ones.
      order = Integer.compare(own.nextNodeNumber(), other.nextNodeNumber());
    }
    if (order == 0) {
      order = Long.compare(mine.orElseThrow().token(), theirs.orElseThrow().token());
    }
    return order > 0 ? Kinship.PREVAILS : Kinship.YIELDS;
  }

  private static Optional<Revival> firstUnshared(Roster own, Roster other) {
    return own.descent().revivals.stream()
        .filter(mark -> mark.roster() > other.descent().since && mark.roster() <= other.number())
        .filter(mark -> !other.descent().revivals.contains(mark))
        .findFirst();
  }

  private static long numberOf(Optional<Revival> mark) {
    return mark.map(Revival::roster).orElse(Long.MAX_VALUE);
  }

  private static int claim(Optional<Revival> mark, long parting) {
    return mark.filter(it -> it.roster() == parting).map(it -> it.isForced() ? 1 : -1).orElse(0);
  }
}
