package dev.dunlin.core;

import java.util.HexFormat;

/**
 * The cell of a BYTEA is its text in PostgreSQL's hex form, such as {@code \x0aff}. That sorts as
 * the bytes do, so operators and stores treat it as any other text.
 */
public final class ByteaCells {
  public static final String PREFIX = "\\x";

  private ByteaCells() {}

  public static String of(byte[] bytes) {
    return PREFIX + HexFormat.of().formatHex(bytes);
  }

  public static byte[] bytes(String cell) {
    return HexFormat.of().parseHex(cell, PREFIX.length(), cell.length());
  }

  public static int length(String cell) {
    return (cell.length() - PREFIX.length()) / 2;
  }

  public static boolean isCell(String text) {
    return text.startsWith(PREFIX)
        && text.length() % 2 == 0
        && text.chars()
            .skip(PREFIX.length())
            .allMatch(c -> (c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'));
  }
}
