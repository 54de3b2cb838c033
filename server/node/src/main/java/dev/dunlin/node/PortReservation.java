package dev.dunlin.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * TCP ports that no other Dunlin process on this machine will pick, until this is closed or the
 * process ends. That covers the time before a node binds its port, and while it restarts.
 *
 * <p>The lock on a TCP port is the UDP port of the same number, which is bound and never used. The
 * kernel gives it to one process at a time, and frees it if that process dies.
 */
public final class PortReservation implements AutoCloseable {
  // Below the ports that systems hand to outgoing connections, which could take one at any time.
  private static final int PICKED_PORT_MIN = 15_000;
  private static final int PICKED_PORT_LIMIT = 20_000;

  /** A channel that nothing refers to would be closed by the collector. */
  private static final Set<PortReservation> OPEN = ConcurrentHashMap.newKeySet();

  private final List<Address> addresses;
  private final List<DatagramChannel> locks = new ArrayList<>();

  private PortReservation(List<Address> addresses) {
    this.addresses = addresses;
  }

  /** Reserves consecutive loopback ports. */
  public static PortReservation pick(int count) {
    int starts = PICKED_PORT_LIMIT - PICKED_PORT_MIN - count;
    int offset = ThreadLocalRandom.current().nextInt(starts);
    for (int tried = 0; tried < starts; tried++) {
      int first = PICKED_PORT_MIN + (offset + tried) % starts;
      Optional<PortReservation> reserved = tryReserve(Address.loopbackRange(first, count));
      if (reserved.isPresent()) {
        return reserved.get();
      }
    }
    throw new NodeException("found no " + count + " free ports in a row: choose them with --port");
  }

  /** Reserves all of these, or none if one is reserved already or something listens on it. */
  public static Optional<PortReservation> tryReserve(List<Address> addresses) {
    PortReservation reservation = new PortReservation(addresses);
    OPEN.add(reservation);
    // Lock first: the probe binds the port for a moment, which could fail its owner's own bind.
    if (addresses.stream().allMatch(address -> reservation.lock(address) && address.isFree())) {
      return Optional.of(reservation);
    }
    reservation.close();
    return Optional.empty();
  }

  public List<Address> addresses() {
    return addresses;
  }

  @Override
  public void close() {
    OPEN.remove(this);
    try {
      for (DatagramChannel lock : locks) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean lock(Address address) {
    try {
      locks.add(DatagramChannel.open());
      locks.getLast().bind(address.resolve());
      return true;
    } catch (BindException _) {
      return false;
    } catch (IOException e) {
      close();
      throw new UncheckedIOException("cannot reserve " + address, e);
    }
  }
}
