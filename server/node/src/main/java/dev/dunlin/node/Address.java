package dev.dunlin.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A host, as a name or a literal, and a port. */
public record Address(String host, int port) implements Comparable<Address> {
  public static final int PORT_MAX = 65_535;
  private static final String LOOPBACK = "127.0.0.1";

  // Below the ports that systems hand to outgoing connections, which could take one at any time.
  private static final int FREE_PORT_MIN = 20_000;
  private static final int FREE_PORT_MAX = 32_000;
  private static final int FREE_PORT_TRIES = 100;

  public Address {
    if (host.isBlank() || port < 1 || port > PORT_MAX) {
      throw new IllegalArgumentException(
          "'" + host + ":" + port + "' needs a host, and a port from 1 to " + PORT_MAX);
    }
  }

  /** Reads host:port, with an IPv6 literal in brackets. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 0 || !text.substring(colon + 1).matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("'" + text + "' is not HOST:PORT");
    }
    String host = text.substring(0, colon).replaceAll("^\\[(.*)]$", "$1");
    return new Address(host, Integer.parseInt(text.substring(colon + 1)));
  }

  public static Address loopback(int port) {
    return new Address(LOOPBACK, port);
  }

  /** Loopback addresses with consecutive ports. */
  public static List<Address> loopbackRange(int firstPort, int count) {
    return IntStream.range(firstPort, firstPort + count).mapToObj(Address::loopback).toList();
  }

  /** Loopback addresses with consecutive ports, on which nothing listens now. */
  public static List<Address> freeLoopbackRange(int count) {
    for (int tries = 0; tries < FREE_PORT_TRIES; tries++) {
      int first = ThreadLocalRandom.current().nextInt(FREE_PORT_MIN, FREE_PORT_MAX - count);
      List<Address> range = loopbackRange(first, count);
      if (range.stream().allMatch(Address::isFree)) {
        return range;
      }
    }
    throw new NodeException("found no " + count + " free ports in a row: choose them with --port");
  }

  /** Whether a node could listen here now. */
  public boolean isFree() {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Looks the host up, which may block. The result is unresolved if it is not known. */
  InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public int compareTo(Address other) {
    int byHost = host.compareTo(other.host);
    return byHost != 0 ? byHost : Integer.compare(port, other.port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
