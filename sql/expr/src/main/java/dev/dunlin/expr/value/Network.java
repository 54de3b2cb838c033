package dev.dunlin.expr.value;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A value of {@code inet} or {@code cidr}. The JDK's own parser would not do: it turns some IPv6
 * addresses into IPv4 ones, and prints none in its shortest form.
 *
 * @param bits 32 or 128
 * @param prefix how many of the first bits name the network
 */
public record Network(int bits, BigInteger address, int prefix) implements Comparable<Network> {
  private static final int V4_BITS = 32;
  private static final int V6_BITS = 128;
  private static final int V6_GROUPS = 8;
  private static final Pattern PARTS = Pattern.compile("([0-9a-fA-F:.]{1,45})(?:/(\\d{1,3}))?");
  private static final Pattern OCTETS = Pattern.compile("\\d{1,3}(\\.\\d{1,3}){0,3}");

  public static Network of(String cell) {
    return parse(Type.INET, cell);
  }

  public static Network parse(Type type, String text) {
    Matcher parts = PARTS.matcher(text);
    if (!parts.matches()) {
      throw Errors.invalidText(type, text);
    }
    boolean isV6 = text.contains(":");
    int bits = isV6 ? V6_BITS : V4_BITS;
    String digits = isV6 ? v6Digits(parts.group(1)) : v4Digits(parts.group(1));
    int given = 4 * digits.length();
    boolean mayBeShort =
        type.equals(Type.CIDR) && !isV6 && given > 0 && !Meaning.FORMAT_7.applies();
    int prefix =
        parts.group(2) != null
            ? Integer.parseInt(parts.group(2))
            : mayBeShort ? prefixOfClass(HexFormat.fromHexDigits(digits, 0, 2), given) : bits;
    // The octets after a prefix may be left out, and a network's zeros too.
    if (given == 0 || prefix > (mayBeShort ? bits : given)) {
      throw Errors.invalidText(type, text);
    }
    return new Network(bits, new BigInteger(digits, 16).shiftLeft(bits - given), prefix)
        .checked(type);
  }

  /** That of the old classes of addresses, widened to cover the octets that are written. */
  private static int prefixOfClass(int firstOctet, int givenBits) {
    if (firstOctet >= 224 && firstOctet < 240) {
      return firstOctet == 224 && givenBits == 8 ? 4 : givenBits;
    }
    return Math.max(
        givenBits, firstOctet >= 240 ? 32 : firstOctet >= 192 ? 24 : firstOctet >= 128 ? 16 : 8);
  }

  private Network checked(Type type) {
    if (type.equals(Type.CIDR) && !equals(network())) {
      throw new SqlException(SqlState.INVALID_TEXT, "invalid cidr value: \"" + cell(type) + "\"")
          .withDetail("Value has bits set to right of mask.");
    }
    return this;
  }

  /** In hexadecimal, or empty if the text is no address. */
  private static String v4Digits(String text) {
    if (!OCTETS.matcher(text).matches()) {
      return "";
    }
    List<Integer> octets = Stream.of(text.split("\\.", -1)).map(Integer::valueOf).toList();
    return Collections.max(octets) > 255
        ? ""
        : octets.stream()
            .map(octet -> HexFormat.of().toHexDigits(octet.byteValue()))
            .collect(Collectors.joining());
  }

  private static String v6Digits(String text) {
    List<String> halves = new ArrayList<>();
    for (String half : text.split("::", -1)) {
      StringBuilder digits = new StringBuilder();
      for (String group : half.isEmpty() ? new String[0] : half.split(":", -1)) {
        boolean isDotted = group.contains(".");
        if (isDotted
            ? text.indexOf('.') < text.lastIndexOf(':') || v4Digits(group).length() != 8
            : group.isEmpty() || group.length() > 4) {
          return "";
        }
        digits.append(isDotted ? v4Digits(group) : "0".repeat(4 - group.length()) + group);
      }
      halves.add(digits.toString());
    }
    int missing = V6_BITS / 4 - String.join("", halves).length();
    return (halves.size() == 1 && missing == 0) || (halves.size() == 2 && missing > 0)
        ? String.join("0".repeat(missing), halves)
        : "";
  }

  /** An {@code inet} leaves out a prefix that is the whole address. */
  public String cell(Type type) {
    return prefix == bits && type.equals(Type.INET) ? host() : host() + "/" + prefix;
  }

  public String host() {
    String dotted =
        IntStream.of(24, 16, 8, 0)
            .mapToObj(shift -> String.valueOf((address.intValue() >>> shift) & 255))
            .collect(Collectors.joining("."));
    if (bits == V4_BITS) {
      return dotted;
    }
    List<String> groups =
        IntStream.rangeClosed(1, V6_GROUPS)
            .mapToObj(group ->
                Integer.toHexString(address.shiftRight(V6_BITS - 16 * group).intValue() & 0xFFFF))
            .toList();
    // The first of the longest runs of zeros is left out.
    for (int zeros = V6_GROUPS; zeros > 1; zeros--) {
      int start = Collections.indexOfSubList(groups, Collections.nCopies(zeros, "0"));
      if (start == 0 && (zeros == 6 || (zeros == 5 && groups.get(5).equals("ffff")))) {
        return (zeros == 6 ? "::" : "::ffff:") + dotted;
      } else if (start >= 0) {
        return String.join(":", groups.subList(0, start))
            + "::"
            + String.join(":", groups.subList(start + zeros, V6_GROUPS));
      }
    }
    return String.join(":", groups);
  }

  /** 4 or 6. */
  public int family() {
    return bits == V4_BITS ? 4 : 6;
  }

  public Network network() {
    return new Network(bits, firstBits(prefix).shiftLeft(bits - prefix), prefix);
  }

  /** -1 stands for the whole address. */
  public Network withPrefix(long length) {
    if (length < -1 || length > bits) {
      throw Errors.invalidParameter("invalid mask length: " + length);
    }
    return new Network(bits, address, length < 0 ? bits : (int) length);
  }

  /** Whether the other's network is this one's, or lies inside it. */
  public boolean contains(Network other) {
    return bits == other.bits
        && prefix <= other.prefix
        && firstBits(prefix).equals(other.firstBits(prefix));
  }

  private BigInteger firstBits(int count) {
    return address.shiftRight(bits - count);
  }

  @Override
  public int compareTo(Network other) {
    int shared = Math.min(prefix, other.prefix);
    return Comparator.comparingInt(Network::bits)
        .thenComparing(each -> each.firstBits(shared))
        .thenComparingInt(Network::prefix)
        .thenComparing(Network::address)
        .compare(this, other);
  }

  /**
   * As PostgreSQL's protocol has it: the family, the prefix, the kind, a length and the address.
   */
  public byte[] toBinary(Type type) {
    byte[] header = {
      (byte) (family() / 2),
      (byte) prefix,
      (byte) (type.equals(Type.CIDR) ? 1 : 0),
      (byte) (bits / 8)
    };
    return ByteBuffer.allocate(header.length + bits / 8)
        .put(header)
        .put(address.setBit(bits).toByteArray(), 1, bits / 8)
        .array();
  }

  public static Network ofBinary(Type type, ByteBuffer in) {
    int family = 2 * in.get();
    int prefix = Byte.toUnsignedInt(in.get());
    var _ = in.get();
    byte[] address = new byte[Byte.toUnsignedInt(in.get())];
    in.get(address);
    Network network = new Network(8 * address.length, new BigInteger(1, address), prefix);
    if (!List.of(V4_BITS, V6_BITS).contains(network.bits)
        || network.family() != family
        || prefix > network.bits) {
      throw new SqlException("22P03", "invalid external \"" + type.sqlName() + "\" value");
    }
    return network.checked(type);
  }
}
