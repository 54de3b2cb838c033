package dev.dunlin.bench.interfaces;

import java.util.Locale;

/** A way in or out. The slow ones take fewer rows, so that a run ends soon. */
public enum Way {
  JAVA_COLUMNS(true, Integer.MAX_VALUE),
  JAVA_ROWS(true, Integer.MAX_VALUE),
  COPY_CSV(true, Integer.MAX_VALUE),
  COPY_TEXT(true, Integer.MAX_VALUE),
  COPY_BINARY(true, Integer.MAX_VALUE),
  HTTP_CSV(true, Integer.MAX_VALUE),
  HTTP_JSON(true, Integer.MAX_VALUE),
  INSERT_VALUES(true, 50_000),
  INSERT_SINGLE(true, 200),
  BATCH(true, 200_000),
  BATCH_ONE_BY_ONE(true, 200),
  SCRIPT_COPY(true, Integer.MAX_VALUE),
  SCRIPT_VALUES(true, 50_000),
  JAVA_SUBSCRIBE(false, Integer.MAX_VALUE),
  SUBSCRIBE(false, Integer.MAX_VALUE),
  SELECT(false, Integer.MAX_VALUE),
  HTTP_SUBSCRIBE(false, Integer.MAX_VALUE),
  HTTP_SELECT(false, Integer.MAX_VALUE),
  COPY_TO_CSV(false, Integer.MAX_VALUE),
  COPY_TO_TEXT(false, Integer.MAX_VALUE),
  COPY_TO_BINARY(false, Integer.MAX_VALUE),
  SCRIPT_COPY_TO(false, Integer.MAX_VALUE);

  final boolean isIn;
  final int rowsMax;

  Way(boolean isIn, int rowsMax) {
    this.isIn = isIn;
    this.rowsMax = rowsMax;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
