package dev.dunlin.log;

import dev.dunlin.core.disk.Disk;
import java.util.List;
import java.util.regex.Pattern;

/** Where a record starts: a segment file, by its number from 1, and an offset in it. */
record Place(int segment, long offset) {
  private static final int OFFSET_BITS = 36;
  private static final String PREFIX = "input-";
  private static final String SUFFIX = ".log";
  private static final int DIGITS = 9;
  private static final Pattern FILE =
      Pattern.compile(PREFIX + "[0-9]{" + DIGITS + "}" + Pattern.quote(SUFFIX));

  /** The numbers of the segments on a disk, ascending. Other files are not the log's. */
  static List<Integer> segmentsOn(Disk disk) {
    return disk.list().stream()
        .filter(FILE.asMatchPredicate())
        .map(file -> Integer.parseInt(file, PREFIX.length(), PREFIX.length() + DIGITS, 10))
        .toList();
  }

  static Place unpack(long packed) {
    return new Place((int) (packed >>> OFFSET_BITS), packed & ((1L << OFFSET_BITS) - 1));
  }

  long packed() {
    return (long) segment << OFFSET_BITS | offset;
  }

  Place plus(long bytes) {
    return new Place(segment, offset + bytes);
  }

  String file() {
    String number = Integer.toString(segment);
    return PREFIX + "0".repeat(DIGITS - number.length()) + number + SUFFIX;
  }

  @Override
  public String toString() {
    return file() + " at offset " + offset;
  }
}
