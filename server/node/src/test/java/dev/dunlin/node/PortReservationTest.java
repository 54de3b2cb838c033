package dev.dunlin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortReservationTest {
  @Test
  void picksAtTheSameTimeShareNoPortThoughNothingListensYet() {
    List<PortReservation> picked =
        IntStream.range(0, 80).parallel().mapToObj(_ -> PortReservation.pick(10)).toList();
    try {
      assertThat(picked.stream().flatMap(one -> one.addresses().stream()))
          .hasSize(800)
          .doesNotHaveDuplicates();
    } finally {
      picked.forEach(PortReservation::close);
    }
  }

  @Test
  void aStoppedNodeKeepsItsPort(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.stop(1);
      assertThat(PortReservation.tryReserve(List.of(Address.loopback(cluster.port(1))))).isEmpty();
      cluster.startStopped();
    }
  }

  @Test
  void aPortOnWhichAnotherProgramListensIsNotReserved() throws IOException {
    try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PortReservation.tryReserve(List.of(Address.loopback(other.getLocalPort()))))
          .isEmpty();
    }
  }
}
