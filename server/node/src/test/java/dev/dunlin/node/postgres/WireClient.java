package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.StringJoiner;

/** A client that sends whatever bytes a test likes. */
final class WireClient implements AutoCloseable {
  static final int VERSION_3_0 = 3 << 16;

  private final Socket socket;
  private final DataInputStream input;

  WireClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static WireClient started(int port) throws IOException {
    WireClient client = new WireClient(port);
    client.send(packet(VERSION_3_0, "user", "ann", ""));
    assertThat(client.answers()).endsWith("K Z:I");
    return client;
  }

  /** A length, then strings with their zero bytes, and numbers and bytes as they are. */
  static byte[] packet(Object... parts) {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16).putInt(0);
    for (Object part : parts) {
      switch (part) {
        case String text -> buffer.put(text.getBytes(StandardCharsets.UTF_8)).put((byte) 0);
        case Integer number -> buffer.putInt(number);
        case Short number -> buffer.putShort(number);
        case Character letter -> buffer.put((byte) letter.charValue());
        default -> buffer.put((byte[]) part);
      }
    }
    return Arrays.copyOf(buffer.putInt(0, buffer.position()).array(), buffer.position());
  }

  static byte[] message(char type, Object... parts) {
    byte[] packet = packet(parts);
    return ByteBuffer.allocate(1 + packet.length).put((byte) type).put(packet).array();
  }

  WireClient send(byte[]... messages) throws IOException {
    for (byte[] message : messages) {
      socket.getOutputStream().write(message);
    }
    return this;
  }

  void finishSending() throws IOException {
    socket.shutdownOutput();
  }

  int readByte() throws IOException {
    return input.read();
  }

  /** The next message's type, with its SQLSTATE, status or tag, or "closed". */
  String answer() throws IOException {
    int type = input.read();
    if (type < 0) {
      return "closed";
    }
    String body = new String(input.readNBytes(input.readInt() - 4), StandardCharsets.ISO_8859_1);
    return switch (type) {
      case 'E' -> "E:" + body.substring(body.indexOf("\0C") + 2).substring(0, 5);
      case 'Z', 'C' -> (char) type + ":" + body.replace("\0", "");
      default -> Character.toString(type);
    };
  }

  /** The answers up to ReadyForQuery or the end of the connection. */
  String answers() throws IOException {
    StringJoiner answers = new StringJoiner(" ");
    String answer;
    do {
      answer = answer();
      answers.add(answer);
    } while (!answer.startsWith("Z") && !answer.equals("closed"));
    return answers.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
