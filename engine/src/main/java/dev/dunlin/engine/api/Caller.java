package dev.dunlin.engine.api;

import dev.dunlin.membership.Tenure;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * The client that a write comes from.
 *
 * @param tenure the node's tenure when it connected. Its writes are refused once that has ended
 * @param presence any thread may ask
 * @param showsInParts whether others may see its large writes while their rows move
 * @param subscription the id of the subscription to PostgreSQL that it is, if it is one
 * @param recheck for a write that was checked with no {@link Database#catchUp}. It throws unless
 *     the node's present catalog allows the write too. The event loop runs it, so it must not block
 */
public record Caller(
    Tenure tenure,
    Supplier<Presence> presence,
    boolean showsInParts,
    OptionalInt subscription,
    Optional<Runnable> recheck) {
  public Caller(Tenure tenure, Supplier<Presence> presence) {
    this(tenure, presence, false, OptionalInt.empty(), Optional.empty());
  }

  public Caller showingInParts() {
    return new Caller(tenure, presence, true, subscription, recheck);
  }

  public Caller asSubscription(int id) {
    return new Caller(tenure, presence, showsInParts, OptionalInt.of(id), recheck);
  }

  public Caller recheckedBy(Runnable check) {
    return new Caller(tenure, presence, showsInParts, subscription, Optional.of(check));
  }

  /**
   * Whether it still waits for answers. One that has left may have written the same keys through
   * another node since, so what it left behind must not land late.
   */
  public enum Presence {
    PRESENT,

    /**
     * It has just sent its last byte, and TCP does not tell whether it still reads. Its write is
     * run if that can be done at once.
     */
    LEAVING,
    GONE
  }

  /** One whose writes are finished even if nobody hears of them. */
  public static Caller staying(Tenure tenure) {
    return new Caller(tenure, () -> Presence.PRESENT);
  }
}
