package dev.dunlin.core;

/** What a row of a subscription says. */
public enum ChangeOp {
  INSERT,
  REPLACE,
  DELETE,
  /**
   * The row has no value. It takes the place of the row with its key, unless it stands alone: the
   * relation has no key, or a cell of the row's key is NULL or an error.
   */
  ERROR,
  /** An {@link #ERROR} row that stood alone goes. */
  CLEAR,
  /** As a {@link #DELETE}, but the row left because of a table's retention. */
  EXPIRE;

  /** Whether the row goes. */
  public boolean removes() {
    return this == DELETE || this == EXPIRE || this == CLEAR;
  }
}
