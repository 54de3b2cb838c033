package dev.dunlin.expr.value;

/**
 * The release whose functions a thread computes with. A logged write has been answered, so its
 * replay must give what it gave then, also where that has since been corrected.
 */
public enum Meaning {
  FORMAT_4,
  FORMAT_5,
  FORMAT_6,
  FORMAT_7,
  FORMAT_8,
  NEWEST;

  private static final ScopedValue<Meaning> CURRENT = ScopedValue.newInstance();

  public void run(Runnable step) {
    ScopedValue.where(CURRENT, this).run(step);
  }

  public static Meaning current() {
    return CURRENT.orElse(NEWEST);
  }

  /** Whether the thread computes as this release did, or an earlier one. */
  public boolean applies() {
    return current().compareTo(this) <= 0;
  }
}
