package dev.dunlin.client;

import dev.dunlin.core.Column;
import dev.dunlin.core.ObjectColumn;
import java.net.Inet6Address;
import java.util.stream.IntStream;

/** Gives all spellings of an address one text. Some different addresses share one too. */
final class AddressKeys {
  private AddressKeys() {}

  static Column of(Column addresses, int size) {
    return new ObjectColumn(
        IntStream.range(0, size).mapToObj(row -> of(String.valueOf(addresses.cell(row)))).toArray(),
        null);
  }

  private static String of(String text) {
    String address = text.split("/", -1)[0];
    if (!address.contains(":")) {
      // Spellings of IPv4 differ only in zeros, which may pad an octet or fill the last ones.
      return address.replace("0", "").replace(".", "");
    }
    try {
      return Inet6Address.ofLiteral(address).getHostAddress();
    } catch (IllegalArgumentException _) {
      // The node will refuse it.
      return address;
    }
  }
}
