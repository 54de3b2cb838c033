package dev.dunlin.client;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import java.io.*;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.*;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A node that leaves each write and subscription for the test to answer. */
final class ScriptedNode implements AutoCloseable {
  static final RelationInfo TABLE =
      new RelationInfo(
          new RelationId(1),
          "t",
          true,
          List.of(new Field("id", Type.BIGINT, false)),
          Optional.of(List.of(0)));

  record Call(ScriptedNode node, Socket socket, long number, Request request) {
    void answer(Response response) throws IOException {
      synchronized (socket) {
        Frames.write(response.encode(number), socket.getOutputStream());
      }
    }

    void fail(String state) throws IOException {
      answer(new Response.Failed(new SqlException(state, "as scripted")));
    }

    void save(long version) throws IOException {
      answer(new Response.Written(version, new LongColumn(new long[] {version})));
    }
  }

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Call> calls;

  /** What it answers to a ping. While this is null it is silent, as a paused process is. */
  volatile Response.@Nullable Pong pong;

  volatile List<ScriptedNode> members = List.of();
  volatile int owned = 1;

  ScriptedNode(BlockingQueue<Call> calls) throws IOException {
    this.calls = calls;
    Thread.startVirtualThread(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  int connectionsAccepted() {
    return sockets.size();
  }

  private Response status() {
    Response.Pong own = requireNonNull(pong);
    NodeId id = new NodeId(0);
    List<MemberInfo> roster =
        members.stream()
            .map(member -> new MemberInfo(id, member.address(), true, false, member.owned, 3, 0))
            .toList();
    return new Response.Status(
        new NodeInfo(id, own.ready(), 0, own.rosterNumber(), roster, 0, 1, 0, 0, 0));
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        sockets.add(socket);
        Thread.startVirtualThread(() -> serve(socket));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      InputStream in = new BufferedInputStream(socket.getInputStream());
      in.skipNBytes(8);
      while (true) {
        WireReader frame = new WireReader(Frames.read(in, Frames.REQUEST_BYTES_MAX));
        Call call = new Call(this, socket, frame.readLong(), Request.decode(frame));
        switch (call.request()) {
          case Request.Describe _ -> call.answer(new Response.Described(TABLE));
          case Request.Write _, Request.Subscribe _, Request.Credit _ -> calls.add(call);
          case Request.Ping _ -> {
            Response.Pong answer = pong;
            if (answer != null) {
              call.answer(answer);
            }
          }
          case Request.Members _ -> call.answer(status());
          default -> {}
        }
      }
    } catch (IOException _) {
      // The client has gone.
    }
  }
}
