package dev.dunlin.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with Netty's native code switched off, as on macOS. */
class WithoutEpollTest {
  /** With fewer than three, the node would end just after it has taken its port. */
  private final List<Address> founders = Address.freeLoopbackRange(3);

  @TempDir Path directory;

  @Test
  void aNodeListensOnlyOnLoopback() throws Exception {
    Run.dunlin("init", "--credentials=" + directory.resolve("credentials")).assertSuccess();
    Address own = founders.getFirst();

    assertThat(logOfNode(new Address("0.0.0.0", own.port()), own))
        .contains("needs Linux's epoll", "listen on 127.0.0.1")
        .doesNotContain("\tat ");
    assertThat(logOfNode(own, own)).doesNotContain("epoll");
  }

  /** What a node has said by the time that it has ended, or has taken its port. */
  private String logOfNode(Address listen, Address own) throws IOException, InterruptedException {
    Path log = directory.resolve("log");
    Process node =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-Dio.netty.transport.noNative=true",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--cores=1",
                "--dir=" + directory.resolve("node"),
                "--credentials=" + directory.resolve("credentials"),
                "--listen=" + listen,
                "--advertise=" + own,
                "--join=" + founders.stream().map(Address::toString).collect(joining(",")))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      while (node.isAlive() && !accepts(own)) {
        Thread.sleep(50);
      }
      assertThat(node.isAlive()).as(Files.readString(log)).isEqualTo(listen.equals(own));
      return Files.readString(log);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static boolean accepts(Address address) {
    try (Socket _ = new Socket(address.host(), address.port())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
