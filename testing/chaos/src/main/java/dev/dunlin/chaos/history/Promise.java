package dev.dunlin.chaos.history;

/** What a client may rely on under faults. docs/guarantees.md gives the exact meanings. */
public enum Promise {
  SAVED_IS_KEPT("P1", "saved rows"),
  COUNTED_ONCE("P1", "changes and repeats"),
  WRITES_KEEP_ORDER("P1", "writes"),
  NO_OLD_WRITE_LANDS("P1", "writes to a node that was out"),
  ONLY_COMMITS_SHOW("P1", "results"),
  VERSIONS_ONLY_RISE("P2", "reads and versions"),
  RESULTS_EQUAL_RECOMPUTATION("P2", "results"),
  NO_GAP_OR_REPEAT("P2", "changes"),
  HISTORY_HAS_EACH_CHANGE_ONCE("P2", "changes"),
  VIEWS_CHANGE_EVERYWHERE("P3", "definitions and labels"),
  COLUMNS_CHANGE_EVERYWHERE("P3", "reads"),
  GRANTS_HOLD_EVERYWHERE("P3", "rights"),
  READS_ARE_FRESH_OR_SAY_SO("P4", "reads"),
  REFUSED_NEVER_SHOWS("P5", "refused rows"),
  MINORITY_SAVES_NOTHING("P5", "writes to a minority"),
  ERRORS_ARE_DOCUMENTED("P5", "errors"),
  NO_NODE_IS_NEEDED("P6", "lasting faults"),
  RECOVERS_UNAIDED("P6", "faults"),
  NODES_DO_NOT_CRASH("P6", "faults");

  private final String label;
  private final String unit;

  Promise(String label, String unit) {
    this.label = label;
    this.unit = unit;
  }

  /** Which of the design's six promises it belongs to. */
  public String label() {
    return label;
  }

  /** What its check counts. */
  public String unit() {
    return unit;
  }
}
