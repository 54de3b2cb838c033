package dev.dunlin.node;

import com.sun.management.OperatingSystemMXBean;
import dev.dunlin.engine.TrafficClass;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Prints the CPU time and memory of 60 links, both ends in this process. Its argument is a folder
 * of credentials, or none for plain links. -Dio.netty.handler.ssl.noOpenSsl=true takes the JDK's
 * TLS.
 */
final class LinkCost implements Links.Receiver {
  private static final int LINKS = 60;

  private final Semaphore arrived = new Semaphore(0);
  private final Guard guard = new Guard(RunningNode::halt);
  private final LoopThread sending = new LoopThread("sending", guard);
  private final LoopThread receiving = new LoopThread("receiving", guard);
  private final Address address = Address.freeLoopbackRange(1).getFirst();

  public static void main(String[] arguments) throws Exception {
    new LinkCost()
        .run(
            arguments.length == 0
                ? Optional.empty()
                : Optional.of(
                    new Tls(new Credentials(Path.of(arguments[0])), List.of("localhost"))));
  }

  @Override
  public void receive(String from, byte[] message) {
    arrived.release();
  }

  @Override
  public void linkDown(String peer) {
    linkBroken(peer);
  }

  @Override
  public void linkBroken(String peer) {
    throw new IllegalStateException("a link broke");
  }

  private void run(Optional<Tls> tls) throws Exception {
    try (LinkListener linkListener = new LinkListener(address, tls, new Answer.Welcome(0))) {
      Links links = links(tls, receiving);
      linkListener.serve(Peer.linkRouter(links), _ -> {});
      report("start", 1, 0);
      List<Links> senders = List.of();
      for (int batch = 0; batch < 5; batch++) {
        senders = Stream.generate(() -> links(tls, sending)).limit(LINKS).toList();
        measure("new link", senders, 1, 1);
      }
      for (int repeat = 0; repeat < 3; repeat++) {
        measure("200 bytes", senders, 200, 3000);
        measure("64 KiB", senders, 64 << 10, 500);
      }
    }
  }

  private Links links(Optional<Tls> tls, LoopThread eventLoop) {
    return new Links(
        address.toString(),
        Peer.CLUSTER,
        tls,
        eventLoop,
        Peer.PATIENT,
        new Compression(() -> false, new Compression.Totals()),
        this);
  }

  /** A round puts one message on each link, so each is a frame of its own. */
  private void measure(String what, List<Links> senders, int bytes, int rounds) throws Exception {
    byte[] message = new byte[bytes];
    long before = cpuNanos();
    for (int round = 0; round < rounds; round++) {
      sending.execute(() ->
          senders.forEach(links -> links.send(address.toString(), TrafficClass.DATA, message)));
      arrived.acquire(LINKS);
    }
    report(what, rounds * LINKS, before);
  }

  private static void report(String what, int count, long nanosBefore) throws IOException {
    double micros = (double) (cpuNanos() - nanosBefore) / 1e3 / count;
    String resident =
        Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*VmRSS:\\s*(\\d+).*", "$1");
    System.out.printf(
        "%-10s %10.1f us each, %4d MB resident%n", what, micros, Long.parseLong(resident) >> 10);
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
