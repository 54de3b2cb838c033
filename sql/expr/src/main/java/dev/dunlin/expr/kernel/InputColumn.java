package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;

/** A column of the input. */
record InputColumn(int index) implements Kernel {
  @Override
  public Column evaluate(Rows rows) {
    return rows.column(index);
  }
}
