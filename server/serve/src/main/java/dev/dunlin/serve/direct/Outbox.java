package dev.dunlin.serve.direct;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.serve.login.ClientConnection;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The one thread that writes to a connection. Engine threads only leave it tasks, so they never
 * encode or block. The queue is bounded by its users: each request holds part of the session's
 * budget until its task has run, and each subscription has one task at most.
 */
final class Outbox {
  interface Task {
    void run() throws IOException;
  }

  private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
  private final ClientConnection connection;
  private final OutputStream out;

  Outbox(ClientConnection connection) {
    this.connection = connection;
    out = connection.output();
  }

  /** Any thread may call. */
  void post(Task task) {
    tasks.add(task);
  }

  /** Runs tasks until one throws. */
  void run() throws IOException, InterruptedException {
    while (true) {
      if (tasks.isEmpty()) {
        connection.startFlush();
      }
      tasks.take().run();
    }
  }

  /** Only tasks may call. Gives the size of the frame. */
  int send(long call, Response response) throws IOException {
    byte[] frame = response.encode(call);
    Frames.write(frame, out);
    return frame.length;
  }

  /** Only tasks may call. */
  void flush() throws IOException {
    out.flush();
  }
}
