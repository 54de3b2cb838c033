package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.LongColumn;
import dev.dunlin.operators.state.KeyTable;
import java.math.BigDecimal;
import java.util.Optional;

/** Computes one call's result from what groups hold. */
interface CallReader {
  Column read(KeyTable groups, int[] ids);

  /** A test that every group passes whose result is at least this, if there is a cheap one. */
  default Optional<Floor> floor(BigDecimal least) {
    return Optional.empty();
  }

  /** A count that a group holds as one number. */
  record Counter(int number) implements CallReader {
    @Override
    public Column read(KeyTable groups, int[] ids) {
      return new LongColumn(groups.numbers(ids, number));
    }

    @Override
    public Optional<Floor> floor(BigDecimal least) {
      return Optional.of(Floor.of(number, Floor.NARROW, least, 0));
    }
  }

  /** Another reader's result, except in a group that has errors. It shows the worst of those. */
  record UnlessError(CallReader reader, Pick worstError) implements CallReader {
    @Override
    public Optional<Floor> floor(BigDecimal least) {
      return reader.floor(least);
    }

    @Override
    public Column read(KeyTable groups, int[] ids) {
      Column values = reader.read(groups, ids);
      long anyError = 0;
      for (int at = 0; groups.hasRareNumbers() && at < ids.length; at++) {
        anyError |= worstError.asLong(groups, ids[at]);
      }
      if (anyError == 0) {
        return values;
      }
      ColumnBuilder column = new ColumnBuilder(values instanceof LongColumn, ids.length);
      for (int row = 0; row < ids.length; row++) {
        byte error = (byte) worstError.asLong(groups, ids[row]);
        if (error == 0) {
          column.addFrom(values, row);
        } else {
          column.addMark(error);
        }
      }
      return column.build();
    }
  }
}
