package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.serve.login.ClientConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClientChannelTest {
  private final List<Address> addresses = Address.freeLoopbackRange(3);

  @Test
  void everyByteFromTheFirstIsEchoedEvenAfterTheClientHasFinishedSending() throws Exception {
    byte[] sent = new byte[20 << 20];
    new Random(3).nextBytes(sent);
    try (Peer _ = node(ClientChannelTest::echo);
        Socket socket = connect()) {
      Thread.startVirtualThread(() -> {
        try {
          socket.getOutputStream().write(sent, 0, 3);
          socket.getOutputStream().write(sent, 3, sent.length - 3);
          socket.shutdownOutput();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
      assertThat(Arrays.mismatch(socket.getInputStream().readAllBytes(), sent)).isEqualTo(-1);
    }
  }

  @Test
  void flushesThatAreNotAwaitedKeepTheirBytesAndTheirOrder() throws Exception {
    byte[] sent = new byte[20 << 20];
    new Random(4).nextBytes(sent);
    Consumer<ClientConnection> sendAll =
        connection -> {
          try {
            for (int at = 0; at < sent.length; at += 4096) {
              connection.output().write(sent, at, 4096);
              connection.startFlush();
            }
            connection.output().flush();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try (Peer _ = node(sendAll);
        Socket socket = connect()) {
      socket.getOutputStream().write(new byte[8]);
      assertThat(Arrays.mismatch(socket.getInputStream().readAllBytes(), sent)).isEqualTo(-1);
    }
  }

  @Test
  void aClientThatNeverReadsIsSoonUnableToWrite() throws Exception {
    AtomicLong written = new AtomicLong();
    try (Peer _ = node(ClientChannelTest::echo);
        Socket socket = connect()) {
      Thread.startVirtualThread(() -> {
        try {
          byte[] chunk = new byte[1 << 16];
          while (written.addAndGet(chunk.length) < 1L << 30) {
            socket.getOutputStream().write(chunk);
          }
        } catch (IOException _) {
          // The test has ended.
        }
      });
      long before;
      do {
        before = written.get();
        Thread.sleep(300);
      } while (written.get() > before || before == 0);
      // Most of this is the kernel's socket buffers.
      assertThat(before).isLessThan(200 << 20);
    }
  }

  @Test
  void closingUnblocksBothStreams() throws Exception {
    CompletableFuture<ClientConnection> accepted = new CompletableFuture<>();
    CompletableFuture<IOException> writeFailure = new CompletableFuture<>();
    Consumer<ClientConnection> writeForever =
        connection -> {
          accepted.complete(connection);
          try {
            while (true) {
              connection.output().write(new byte[1 << 20]);
            }
          } catch (IOException e) {
            writeFailure.complete(e);
          }
        };
    try (Peer _ = node(writeForever);
        Socket socket = connect();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      socket.getOutputStream().write(new byte[8]);
      ClientConnection connection = accepted.get();
      connection.input().skipNBytes(8);
      Future<Integer> read = threads.submit(() -> connection.input().read());
      connection.close();
      assertThat(read.get()).isEqualTo(-1);
      assertThat(writeFailure.get()).hasMessageContaining("ended");
    }
  }

  private Peer node(Consumer<ClientConnection> clients) {
    return new Peer(addresses.get(1), Peer.PATIENT, clients);
  }

  private Socket connect() throws IOException {
    return new Socket(addresses.get(1).host(), addresses.get(1).port());
  }

  private static void echo(ClientConnection connection) {
    try {
      connection.input().transferTo(connection.output());
      connection.output().flush();
    } catch (IOException _) {
      // The client has gone.
    }
  }
}
