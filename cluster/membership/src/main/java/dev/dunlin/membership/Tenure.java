package dev.dunlin.membership;

/**
 * An unbroken stretch in which a process takes part in its cluster. It ends when the node is voted
 * out or paused for long. Clients may then have given up on it and written elsewhere, so a write is
 * run only in the tenure in which its connection was made.
 */
public record Tenure(long number) {
  public static final Tenure FIRST = new Tenure(0);

  /** Stands for the time between two tenures. */
  public static final Tenure OUT = new Tenure(-1);

  /** Whether what was sent in this tenure may still be run. */
  public boolean lastsInto(Tenure present) {
    return !equals(OUT) && equals(present);
  }

  Tenure next() {
    return new Tenure(number + 1);
  }
}
