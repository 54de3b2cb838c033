package dev.dunlin.serve.copy;

import java.io.IOException;

/** Cuts the data of a COPY into rows and fields. */
sealed interface RowReader permits LineReader, TupleReader {
  /** Fills {@code row} with the next row, or returns false once all the data has been read. */
  boolean next(RawRow row) throws IOException;

  /** The line, from 1, on which the latest row began. In binary, each row counts as a line. */
  long line();
}
