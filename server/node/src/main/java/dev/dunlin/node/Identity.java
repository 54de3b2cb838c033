package dev.dunlin.node;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.RosterCodec;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which node a folder belongs to, and of which cluster. It never changes.
 *
 * @param first the roster that the node found when its folder was new. It need not be in it
 */
record Identity(String address, String machine, String zone, Roster first) {
  private static final int SEEDS_MAX = 16;

  /**
   * The engine asks the {@code preferred} addresses about the cluster first, and then the members
   * that follow this one, so that not all ask the same.
   */
  Origin origin(List<Address> preferred, boolean isCopy) {
    List<String> seeds =
        Stream.concat(
                preferred.stream().map(Address::toString),
                first.members().stream()
                    .map(Member::address)
                    .sorted(Comparator.comparing(seed -> seed.compareTo(address) < 0)))
            .filter(seed -> !seed.equals(address))
            .distinct()
            .limit(SEEDS_MAX)
            .toList();
    return new Origin(
        address,
        machine,
        zone,
        Optional.of(first).filter(roster -> roster.number() == 1),
        seeds,
        isCopy,
        Release.LEVELS);
  }

  void write(WireWriter out) {
    RosterCodec.write(first, out.writeString(address).writeString(machine).writeString(zone));
  }

  static Identity read(WireReader in) {
    return new Identity(in.readString(), in.readString(), in.readString(), RosterCodec.read(in));
  }
}
