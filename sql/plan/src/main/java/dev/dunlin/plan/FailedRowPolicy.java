package dev.dunlin.plan;

/** What becomes of a materialized view's rows in error. */
public enum FailedRowPolicy {
  /** They show, and one may put others in doubt. Nothing more is known of a view of format 8. */
  MAY_SPREAD,
  /** They show, and each stands only for itself. */
  CONFINED,
  /** They are left out, by the option {@code on_error = 'skip'}. */
  SKIPPED,
  /** They show, and are kept from all others by the option {@code on_error = 'isolate'}. */
  ISOLATED
}
