package dev.dunlin.rows.wire;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.room.ClientMemory;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads a client's messages, after start-up. */
public final class Frontend implements AutoCloseable {
  public static final int MESSAGE_BYTES_MAX = 64 << 20;

  private static final String TYPES = "QPBDECHSXFdcf";
  private static final int READ_AHEAD_MESSAGES_MAX = 16;
  private static final int READ_AHEAD_BYTES_MAX = 1 << 20;

  private final DataInputStream input;

  /** For the message that was read last. */
  private final ClientMemory.Share share;

  /** For the messages that were read during a long statement. */
  private final ClientMemory.Share aheadShare;

  private boolean isClosed;
  private long takenBytes;

  private final Deque<Message> ahead = new ArrayDeque<>();
  private @Nullable CompletableFuture<Message> reading;

  public Frontend(InputStream input, ClientMemory memory) {
    share = memory.open("this message");
    aheadShare = memory.open("this message");
    this.input = new DataInputStream(input);
  }

  /** The next message. Throws {@link EOFException} if the client has closed the connection. */
  public Message next() throws IOException {
    Message message = following();
    takenBytes += bytesOf(message);
    aheadShare.shrink(Math.min(aheadShare.heldBytes(), message.body().length));
    return message;
  }

  /**
   * Whether a Sync is next, or is known to follow the Flush that is. It waits for one message only,
   * since a client may wait for its answer after a Flush. All are left to be read.
   */
  public boolean isSyncNext() throws IOException {
    Message next = following();
    try {
      if (next.type() == 'H' && arrivedBytes() > takenBytes) {
        ahead.addFirst(following());
        return ahead.getFirst().type() == 'S';
      }
      return next.type() == 'S';
    } finally {
      ahead.addFirst(next);
    }
  }

  /** The length of all the messages that {@link #next} has given. */
  public long takenBytes() {
    return takenBytes;
  }

  /** How many bytes the client is known to have sent by now, counted in the same way. */
  public long arrivedBytes() throws IOException {
    return takenBytes
        + ahead.stream().mapToLong(Frontend::bytesOf).sum()
        + (reading == null ? input.available() : 0);
  }

  private Message following() throws IOException {
    if (!ahead.isEmpty()) {
      return ahead.remove();
    }
    return reading == null ? read() : finish(reading);
  }

  private static long bytesOf(Message message) {
    return 1L + Integer.BYTES + message.body().length;
  }

  /**
   * Throws if the client has gone, which only a read can tell. So this starts one on another thread
   * and does not wait for it: call it again and again during a long statement.
   */
  public void checkConnected() throws IOException {
    if (reading != null && reading.isDone()) {
      Message message = finish(reading);
      if (message.type() == 'X') {
        throw new EOFException();
      }
      ahead.add(message);
      aheadShare.growAnyway(message.body().length);
    }
    if (reading == null
        && ahead.size() < READ_AHEAD_MESSAGES_MAX
        && ahead.stream().mapToLong(held -> held.body().length).sum() < READ_AHEAD_BYTES_MAX) {
      CompletableFuture<Message> started = new CompletableFuture<>();
      reading = started;
      Thread.startVirtualThread(() -> {
        try {
          started.complete(read());
        } catch (IOException failure) {
          started.completeExceptionally(failure);
        }
      });
    }
  }

  private Message finish(CompletableFuture<Message> started) throws IOException {
    reading = null;
    try {
      return started.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    }
  }

  private Message read() throws IOException {
    share.close();
    char type = (char) input.readUnsignedByte();
    if (TYPES.indexOf(type) < 0) {
      throw new FatalException(Message.violation("invalid frontend message type " + (int) type));
    }
    int length = input.readInt();
    if (length < Integer.BYTES) {
      throw new FatalException(Message.violation("invalid message length"));
    }
    if (length - Integer.BYTES > MESSAGE_BYTES_MAX) {
      throw new FatalException(
          new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "a message of " + length + " bytes is over the limit of " + MESSAGE_BYTES_MAX));
    }
    reserve(length);
    return new Message(type, readBody(input, length - Integer.BYTES));
  }

  /**
   * Reading gathers the bytes in parts, and then copies them. A read ahead may outlast the session.
   */
  private synchronized void reserve(int length) throws IOException {
    if (isClosed) {
      throw new EOFException();
    }
    try {
      share.take(2L * length);
    } catch (SqlException error) {
      throw new FatalException(error);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    aheadShare.close();
    share.close();
  }

  /** Takes memory only as the bytes come, so a length alone reserves nothing. */
  public static byte[] readBody(InputStream input, int length) throws IOException {
    byte[] body = input.readNBytes(length);
    if (body.length < length) {
      throw new EOFException();
    }
    return body;
  }
}
