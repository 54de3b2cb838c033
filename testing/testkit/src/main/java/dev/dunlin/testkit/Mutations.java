package dev.dunlin.testkit;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Damages valid inputs at random, for fuzz tests. */
public final class Mutations {
  private static final List<String> ODD_WORDS =
      List.of(
          "'",
          "\"",
          "$$",
          "$1",
          "$2",
          "$0",
          "/*",
          "\\",
          "😀",
          "\0",
          ";",
          "*",
          "(",
          ")",
          "NULL",
          "DEFAULT",
          "_version",
          "''",
          "\"\"",
          "1e999999999999",
          "99999999999999999999",
          "-1",
          "0",
          "E'\\u12'",
          "E'\\xff'",
          "E'\\UFFFFFFFF'",
          "ALL",
          "DISTINCT",
          "(SELECT)",
          "(SELECT x FROM a)",
          "count(*)",
          "rank() OVER ()");

  private static final int[] ODD_NUMBERS = {
    0, 1, -1, -2, 127, 128, 255, 65_535, 1 << 24, Integer.MAX_VALUE, Integer.MIN_VALUE
  };
  private static final byte[] ODD_BYTES =
      "\0\n\r\t\\\",;.-+eN{}:9".getBytes(StandardCharsets.US_ASCII);

  private Mutations() {}

  public static List<String> words(String sql) {
    return List.of(sql.split(" |(?=[(),])|(?<=\\()", -1));
  }

  /** One statement of the corpus, with a word or two changed, or ending as another does. */
  public static String statement(List<List<String>> corpus, RandomGenerator random) {
    List<String> words = new ArrayList<>(pick(corpus, random));
    for (int edits = 1 + random.nextInt(2); edits > 0 && !words.isEmpty(); edits--) {
      int at = random.nextInt(words.size());
      List<String> other = pick(corpus, random);
      switch (random.nextInt(6)) {
        case 0 -> words.remove(at);
        case 1 -> words.set(at, pick(ODD_WORDS, random));
        case 2 -> words.set(at, pick(words, random));
        case 3 -> words.add(at, pick(other, random));
        case 4 -> words.set(at, pick(other, random));
        default -> {
          words.subList(at, words.size()).clear();
          words.addAll(other.subList(random.nextInt(other.size()), other.size()));
        }
      }
    }
    return String.join(" ", words);
  }

  /** The bytes with one to three edits. */
  public static byte[] bytes(byte[] valid, RandomGenerator random) {
    byte[] bytes = valid.clone();
    for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int end = Math.min(bytes.length, at + 1 + random.nextInt(8));
      int from = random.nextInt(valid.length);
      bytes =
          switch (random.nextInt(8)) {
            case 0 ->
                replace(bytes, at, at + 1, (byte) (bytes[at] ^ (1 << random.nextInt(Byte.SIZE))));
            case 1 -> replace(bytes, at, at + 1, (byte) random.nextInt());
            case 2 -> replace(bytes, at, at + 1, (byte) (bytes[at] + random.nextInt(-2, 3)));
            case 3 ->
                replace(
                    bytes, at, at + random.nextInt(2), ODD_BYTES[random.nextInt(ODD_BYTES.length)]);
            case 4 ->
                replace(
                    bytes,
                    at,
                    Math.min(bytes.length, at + Integer.BYTES),
                    ByteBuffer.allocate(Integer.BYTES)
                        .putInt(ODD_NUMBERS[random.nextInt(ODD_NUMBERS.length)])
                        .array());
            case 5 -> replace(bytes, at, end);
            case 6 ->
                replace(
                    bytes,
                    at,
                    at,
                    Arrays.copyOfRange(valid, from, Math.min(valid.length, from + end - at)));
            default -> Arrays.copyOf(bytes, at);
          };
    }
    return bytes;
  }

  public static <T> T pick(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static byte[] replace(byte[] bytes, int from, int to, byte... part) {
    return ByteBuffer.allocate(bytes.length - (to - from) + part.length)
        .put(bytes, 0, from)
        .put(part)
        .put(bytes, to, bytes.length - to)
        .array();
  }
}
