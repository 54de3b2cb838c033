package dev.dunlin.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;

/** A host, as a name or a literal, and a port. */
public record Address(String host, int port) implements Comparable<Address> {
  public static final int PORT_MAX = 65_535;
  private static final String LOOPBACK = "127.0.0.1";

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

  /** Loopback addresses with consecutive free ports, reserved until this process ends. */
  public static List<Address> freeLoopbackRange(int count) {
    return PortReservation.pick(count).addresses();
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
