package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.overlay.LevelRange;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinksTest {
  private final Links.Limits small = Peer.limits(1 << 20, 60_000, 60);

  private final List<Address> addresses = Address.freeLoopbackRange(3);
  private final Address here = addresses.get(0);
  private final Address there = addresses.get(1);

  @Test
  void messagesOfEverySizeArriveWholeAndInOrderBothWays() throws InterruptedException {
    long seed = 11;
    Random random = new Random(seed);
    List<byte[]> messages = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      messages.add(new byte[1 + random.nextInt(1 << random.nextInt(i % 50 == 0 ? 22 : 12))]);
      random.nextBytes(messages.getLast());
    }
    try (Peer one = peer(here, Peer.PATIENT);
        Peer other = peer(there, Peer.PATIENT)) {
      messages.forEach(message -> one.send(there, message));
      messages.forEach(message -> other.send(here, message));
      for (byte[] message : messages) {
        assertThat(other.next()).as("seed " + seed).isEqualTo(ByteBuffer.wrap(message));
        assertThat(one.next()).as("seed " + seed).isEqualTo(ByteBuffer.wrap(message));
      }
    }
  }

  @Test
  void oneHugeMessagePassesUnderASmallBound() throws InterruptedException {
    byte[] huge = new byte[200 << 20];
    new Random(1).nextBytes(huge);
    try (Peer sender = peer(here, small);
        Peer receiver = peer(there, small)) {
      sender.send(there, huge);
      sender.send(there, new byte[] {1, 2});
      assertThat(receiver.next().mismatch(ByteBuffer.wrap(huge))).isEqualTo(-1);
      assertThat(receiver.next().array()).containsExactly(1, 2);
    }
  }

  @Test
  void refusedCallsAreReportedAndEndInABreakAndTheLinkComesBack() throws InterruptedException {
    try (Peer stays = peer(here, Peer.PATIENT)) {
      for (int life = 0; life < 3; life++) {
        stays.send(there, new byte[] {6});
        assertThat(stays.next()).isSameAs(Peer.BROKEN);
        assertThat(stays.failedCalls.drainPermits()).isPositive();
        try (Peer restarts = peer(there, Peer.PATIENT)) {
          stays.send(there, new byte[] {7, (byte) life});
          assertThat(restarts.next().array()).containsExactly(7, life);
        }
        // The end of the peer is noticed with no further message.
        stays.failedCalls.acquire();
        assertThat(stays.next()).isSameAs(Peer.BROKEN);
      }
    }
  }

  @Test
  void connectionsThatAreCutAtAnyByteLoseAndRepeatNothing() throws Exception {
    long seed = 5;
    Random random = new Random(seed);
    List<byte[]> messages = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      messages.add(new byte[1 + random.nextInt(1 << random.nextInt(17))]);
      random.nextBytes(messages.getLast());
    }
    Address behindProxy = addresses.get(2);
    try (CuttingProxy proxy = new CuttingProxy(there, behindProxy, random, 600_000);
        Peer sender = peer(here, Peer.PATIENT);
        Peer receiver = new Peer(there, behindProxy, Peer.PATIENT, _ -> {})) {
      messages.forEach(message -> sender.send(there, message));
      for (byte[] message : messages) {
        assertThat(receiver.next()).as("seed " + seed).isEqualTo(ByteBuffer.wrap(message));
      }
      assertThat(proxy.connections()).isGreaterThan(10);
      assertThat(sender.events).isEmpty();
    }
  }

  @Test
  void compressedMessagesSurviveCutsAtAnyByte() throws Exception {
    long seed = 6;
    Random random = new Random(seed);
    List<byte[]> messages = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      messages.add(
          CompressionTest.compressible(1 + random.nextInt(1 << random.nextInt(19)), random));
    }
    Address behindProxy = addresses.get(2);
    try (CuttingProxy proxy = new CuttingProxy(there, behindProxy, random, 600_000);
        Peer sender = peer(here, Peer.PATIENT);
        Peer receiver = new Peer(there, behindProxy, Peer.PATIENT, _ -> {})) {
      sender.compresses = true;
      messages.forEach(message -> sender.send(there, message));
      for (byte[] message : messages) {
        assertThat(receiver.next()).as("seed " + seed).isEqualTo(ByteBuffer.wrap(message));
      }
      assertThat(proxy.connections()).isGreaterThan(5);
    }
  }

  @Test
  void aRepetitiveMessageTravelsInFewerBytes() throws Exception {
    try (ServerSocket server = listen();
        Peer sender = peer(here, Peer.PATIENT)) {
      sender.compresses = true;
      sender.send(there, new byte[100_000]);
      try (Socket link = welcome(server, TrafficClass.DATA)) {
        int header = new DataInputStream(link.getInputStream()).readInt();
        assertThat(header ^ Compression.FLAG).isBetween(1, 100);
      }
    }
  }

  @Test
  void aSilentConnectionIsReplacedAndOnlyWhatIsMissingIsSentAgain() throws Exception {
    try (ServerSocket server = listen();
        Peer sender = peer(here, Peer.limits(1 << 20, 500, 60))) {
      sender.send(there, new byte[] {1});
      sender.send(there, new byte[] {2});
      try (Socket silent = welcome(server, TrafficClass.DATA)) {
        assertThat(silent.getInputStream().readNBytes(10))
            .containsExactly(0, 0, 0, 1, 1, 0, 0, 0, 1, 2);
        try (Socket next = welcome(server, TrafficClass.DATA, 1)) {
          assertThat(next.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 2);
          assertThat(sender.events).isEmpty();
        }
      }
    }
  }

  @Test
  void aPeerThatDoesNotReadLosesItsLink() throws InterruptedException {
    CompletableFuture<Boolean> unstuck = new CompletableFuture<>();
    try (Peer sender = peer(here, small);
        Peer stuck = peer(there, Peer.PATIENT)) {
      sender.send(there, new byte[1]);
      stuck.next();
      stuck.eventLoop.execute(unstuck::join);
      byte[] message = new byte[100_000];
      IntStream.range(0, 5000).forEach(_ -> sender.send(there, message));
      try {
        assertThat(sender.next()).isSameAs(Peer.BROKEN);
      } finally {
        unstuck.complete(true);
      }
    }
  }

  @Test
  void linksShareOneBoundAndOnlyTheFullestBreaks() throws Exception {
    try (ServerSocket _ = listen();
        Peer sender = peer(here, small)) {
      // Nothing leaves before the welcome. Neither link alone has more than the bound.
      IntStream.range(0, 9).forEach(_ -> sender.send(there, TrafficClass.BULK, new byte[100_000]));
      IntStream.range(0, 5).forEach(_ -> sender.send(there, TrafficClass.DATA, new byte[100_000]));
      assertThat(sender.next()).isSameAs(Peer.BROKEN);
      assertThat(sender.waitingBytes()).isEqualTo(5 * 100_000L);
    }
  }

  @Test
  void aMessageThatIsNeverConfirmedBreaksItsLink() throws Exception {
    try (ServerSocket server = listen();
        Peer sender = peer(here, Peer.limits(1 << 20, 100, 1))) {
      sender.send(there, new byte[] {1});
      try (Socket _ = welcome(server, TrafficClass.DATA)) {
        assertThat(sender.next()).isSameAs(Peer.BROKEN);
      }
    }
  }

  @Test
  void anIdleLinkIsClosedWithNoReport() throws Exception {
    try (ServerSocket server = listen();
        Peer sender = peer(here, Peer.limits(1 << 20, 500, 1))) {
      sender.send(there, new byte[] {9});
      try (Socket link = welcome(server, TrafficClass.DATA)) {
        assertThat(link.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 9);
        link.getOutputStream().write(new Answer.Received(1).packet());
        assertThat(link.getInputStream().read()).isEqualTo(-1);
      }
      assertThat(sender.events.poll(200, TimeUnit.MILLISECONDS)).isNull();
      sender.send(there, new byte[] {8});
      try (Socket link = welcome(server, TrafficClass.DATA)) {
        assertThat(link.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 8);
      }
    }
  }

  @Test
  void aHeartbeatPassesBulkThatIsStuck() throws Exception {
    try (ServerSocket server = listen();
        Peer sender = peer(here, Peer.PATIENT)) {
      sender.send(there, TrafficClass.BULK, new byte[64 << 20]);
      try (Socket _ = welcome(server, TrafficClass.BULK)) {
        sender.send(there, TrafficClass.CONTROL, new byte[] {5});
        try (Socket control = welcome(server, TrafficClass.CONTROL)) {
          assertThat(control.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 5);
        }
      }
    }
  }

  @Test
  void anotherClusterNodeOrVersionIsRefusedWithTheReason() throws IOException {
    try (Peer _ = peer(there, Peer.PATIENT)) {
      assertThat(refusal(greeting(there, Peer.CLUSTER + 1))).contains("another cluster");
      assertThat(refusal(greeting(here, Peer.CLUSTER))).contains("known as " + there);
      int newest = Release.LEVELS.newest();
      byte[] newer = greeting(there, Peer.CLUSTER);
      byte[] levels = WireWriter.encode(new LevelRange(newest + 1, newest + 2)::write);
      System.arraycopy(levels, 0, newer, Greeting.HEAD_BYTES, levels.length);
      assertThat(refusal(newer)).contains("levels %d to %d".formatted(newest + 1, newest + 2));
      byte[] otherZones = greeting(there, Peer.CLUSTER);
      otherZones[new String(otherZones, ISO_8859_1).indexOf(Greeting.ZONE_RULES)] = '1';
      assertThat(refusal(otherZones))
          .contains("time zone data 1" + Greeting.ZONE_RULES.substring(1));
      assertThat(refusal(ByteBuffer.allocate(8).putInt(1 << 30).putInt(Greeting.CODE).array()))
          .contains("a greeting of");
    }
  }

  private static Peer peer(Address address, Links.Limits limits) {
    return new Peer(address, limits, _ -> {});
  }

  private byte[] greeting(Address to, long cluster) {
    return new Greeting.Link(here.toString(), to.toString(), cluster, TrafficClass.DATA, 1, 0)
        .packet();
  }

  private ServerSocket listen() throws IOException {
    return new ServerSocket(there.port(), 10, InetAddress.getLoopbackAddress());
  }

  private Socket welcome(ServerSocket server, TrafficClass trafficClass) throws IOException {
    return welcome(server, trafficClass, 0);
  }

  private Socket welcome(ServerSocket server, TrafficClass trafficClass, long received)
      throws IOException {
    Socket socket = server.accept();
    DataInputStream in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    assertThat(in.readInt()).isEqualTo(Greeting.CODE);
    Greeting.Link link = (Greeting.Link) Greeting.read(in.readNBytes(length - Greeting.HEAD_BYTES));
    assertThat(link)
        .isEqualTo(
            new Greeting.Link(
                here.toString(), there.toString(), Peer.CLUSTER, trafficClass, link.id(), 0));
    socket.getOutputStream().write(new Answer.Welcome(received).packet());
    return socket;
  }

  private String refusal(byte[] greeting) throws IOException {
    try (Socket socket = new Socket(there.host(), there.port())) {
      socket.getOutputStream().write(greeting);
      socket.getInputStream().skipNBytes(Integer.BYTES);
      return ((Answer.Refused) Answer.read(socket.getInputStream().readAllBytes())).reason();
    }
  }
}
