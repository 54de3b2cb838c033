package dev.dunlin.node;

import dev.dunlin.engine.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How to run one node. An option that is empty takes the value that the cluster was founded with,
 * or its default at the founding.
 *
 * @param advertise where peers and clients reach it, which names it in the roster
 * @param join any live member, or else all the founders, this node among them. Only a new folder
 *     needs it
 * @param machine the same for nodes that fail together. By default, the advertised host
 * @param diskReserveBytes with less room than this on its disk, it takes no input
 * @param credentials the folder that {@code dunlin init} made. Only on loopback may there be none
 * @param tlsNames other hosts by which clients call this node, for its certificate
 */
public record NodeOptions(
    Path directory,
    Address listen,
    Address advertise,
    List<Address> join,
    Optional<String> machine,
    Optional<String> zone,
    int cores,
    Optional<Integer> shardsPerNode,
    Optional<Integer> nodesPerShard,
    Optional<Integer> gridWidth,
    Optional<Boolean> standby,
    Optional<Long> diskReserveBytes,
    Optional<Path> credentials,
    List<String> tlsNames,
    Settings settings) {

  public static final String LIFETIMES_RANGE =
      "--remember-writes and --keep-changes must be from 1m to ten years";

  private static final String ANY_HOST = "[0.:]+";

  public NodeOptions {
    if (!settings.lifetimes().areInRange()) {
      throw new NodeException(LIFETIMES_RANGE);
    }
    if (cores < 1 || settings.epochMillis() < 0 || settings.checkpointMillis() < 1) {
      throw new NodeException(
          "--cores and --checkpoint-millis must be at least 1, and --epoch-millis at least 0");
    }
    if (advertise.host().matches(ANY_HOST)) {
      throw new NodeException(
          "peers cannot reach " + advertise + ": give this node's own address with --advertise");
    }
  }

  /** The hosts that this node's certificate names. */
  List<String> hosts() {
    return Stream.concat(
            Stream.of(advertise.host(), listen.host(), "localhost", "127.0.0.1", "::1"),
            tlsNames.stream())
        .filter(host -> !host.matches(ANY_HOST))
        .distinct()
        .toList();
  }

  /** The layout of a cluster that this node founds. */
  Layout layout() {
    return Layout.of(
        cores,
        Set.copyOf(join).size(),
        shardsPerNode,
        nodesPerShard,
        gridWidth.orElse(Layout.GRID_WIDTH_DEFAULT),
        standby.orElse(false));
  }
}
