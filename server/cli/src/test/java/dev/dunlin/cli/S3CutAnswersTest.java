package dev.dunlin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.backup.Place;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A store whose first answer to each request breaks off, after as many bytes as its name says. */
@Timeout(180)
class S3CutAnswersTest {
  private static final String BODY =
      "<ListBucketResult><Contents><Key>file</Key></Contents></ListBucketResult>";
  private static final String ANSWER =
      "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
          .formatted(BODY.length(), BODY);
  private static final Pattern CUT = Pattern.compile("cut-(\\d+)");

  private final Set<String> seen = ConcurrentHashMap.newKeySet();

  @Test
  void noPartOfAnAnswerPassesForTheWhole() throws Exception {
    try (ServerSocket store = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Place place =
            Place.of(
                "s3://backups",
                S3Server.environmentOf("http://127.0.0.1:" + store.getLocalPort()))) {
      Thread.startVirtualThread(() -> serve(store));
      for (int bytes = 0; bytes < ANSWER.length(); bytes += 3) {
        assertThat(place.read("cut-" + bytes).orElseThrow())
            .as("a read that is cut after %d bytes", bytes)
            .asString(UTF_8)
            .isEqualTo(BODY);
        assertThat(place.list("cut-" + bytes))
            .as("a list that is cut after %d bytes", bytes)
            .containsExactly("file");
      }
    }
  }

  private void serve(ServerSocket store) {
    while (!store.isClosed()) {
      try (Socket socket = store.accept()) {
        BufferedReader lines =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        String request = lines.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
        Matcher cut = CUT.matcher(request);
        int bytes =
            cut.find() && seen.add(request) ? Integer.parseInt(cut.group(1)) : ANSWER.length();
        socket.getOutputStream().write(ANSWER.getBytes(UTF_8), 0, bytes);
      } catch (IOException | UncheckedIOException _) {
        // The client has gone, or the test is over.
      }
    }
  }
}
