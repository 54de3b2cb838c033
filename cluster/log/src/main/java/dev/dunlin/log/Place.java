package dev.dunlin.log;

import dev.dunlin.core.disk.Disk;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a record starts: a segment file, by its number from 1, and an offset in it.
 *
 * @param salt of a {@linkplain SegmentFiles recycled} file. It is in the file's name
 */
record Place(int segment, long offset, long salt) {
  static final long NO_SALT = 0;
  static final Place FIRST = new Place(1, 0);

  private static final int OFFSET_BITS = 36;
  private static final String PREFIX = "input-";
  private static final String SUFFIX = ".log";
  private static final int DIGITS = 9;
  private static final Pattern FILE =
      Pattern.compile(
          PREFIX + "([0-9]{" + DIGITS + "})(?:-([0-9a-f]{16}))?" + Pattern.quote(SUFFIX));

  Place(int segment, long offset) {
    this(segment, offset, NO_SALT);
  }

  /** The starts of the segments on a disk, ascending. Other files are not segments. */
  static List<Place> segmentsOn(Disk disk) {
    return disk.list().stream()
        .map(FILE::matcher)
        .filter(Matcher::matches)
        .map(name ->
            new Place(
                Integer.parseInt(name.group(1)),
                0,
                name.group(2) == null ? NO_SALT : HexFormat.fromHexDigitsToLong(name.group(2))))
        .toList();
  }

  /** It lacks the salt. */
  static Place unpack(long packed) {
    return new Place((int) (packed >>> OFFSET_BITS), packed & ((1L << OFFSET_BITS) - 1));
  }

  long packed() {
    return (long) segment << OFFSET_BITS | offset;
  }

  Place plus(long bytes) {
    return new Place(segment, offset + bytes, salt);
  }

  boolean isRecycled() {
    return salt != NO_SALT;
  }

  String file() {
    String number = Integer.toString(segment);
    return PREFIX
        + "0".repeat(DIGITS - number.length())
        + number
        + (isRecycled() ? "-" + HexFormat.of().toHexDigits(salt) : "")
        + SUFFIX;
  }

  @Override
  public String toString() {
    return file() + " at offset " + offset;
  }
}
