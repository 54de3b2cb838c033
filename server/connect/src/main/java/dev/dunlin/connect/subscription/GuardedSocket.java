package dev.dunlin.connect.subscription;

import dev.dunlin.plan.RowLimit;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.Socket;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/**
 * Stands between the driver and its socket, above TLS. The driver allocates a copy's or a slot's
 * message whole, up to 1 GB, and has no option against that. This refuses one by its header.
 */
final class GuardedSocket extends Socket {
  /** A change may have an old and a new row, with up to four bytes for a character. */
  private static final long MESSAGE_BYTES_MAX =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 16,
          RowLimit.CHARACTERS_MAX + (1L << 20),
          8L * RowLimit.CHARACTERS_MAX);

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** The cause of the driver's error. */
  static final class TooLong extends IOException {
    private static final long serialVersionUID = 1;

    private TooLong(long bytes) {
      super(
          "the database sends a row of %d bytes, over the limit of %d"
              .formatted(bytes, MESSAGE_BYTES_MAX));
    }
  }

  private final Socket inner;
  private long heardAtNanos = System.nanoTime();

  private GuardedSocket(Socket inner) {
    this.inner = inner;
  }

  /** The connection must be between two statements. */
  static GuardedSocket under(Connection connection) throws SQLException {
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      PGStream stream =
          (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
      GuardedSocket socket = new GuardedSocket(stream.getSocket());
      stream.changeSocket(socket);
      return socket;
    } catch (ReflectiveOperationException | IOException failure) {
      throw new SQLException(failure);
    }
  }

  /** Since the driver last read anything, also a message that it keeps to itself. */
  long silenceNanos() {
    return System.nanoTime() - heardAtNanos;
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new Messages(inner.getInputStream());
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return inner.getOutputStream();
  }

  @Override
  public void setTcpNoDelay(boolean isOn) throws SocketException {
    inner.setTcpNoDelay(isOn);
  }

  @Override
  public int getSendBufferSize() throws SocketException {
    return inner.getSendBufferSize();
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return inner.getSoTimeout();
  }

  @Override
  public void setSoTimeout(int millis) throws SocketException {
    inner.setSoTimeout(millis);
  }

  @Override
  public boolean isClosed() {
    return inner.isClosed();
  }

  @Override
  public void close() throws IOException {
    inner.close();
  }

  /** Each has a letter, and then its length, which counts itself. */
  private final class Messages extends InputStream {
    private final InputStream source;
    private int headerBytesRead;
    private int length;
    private int bodyBytesLeft;

    Messages(InputStream source) {
      this.source = source;
    }

    @Override
    public int available() throws IOException {
      return source.available();
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int from, int countMax) throws IOException {
      int count = source.read(into, from, countMax);
      for (int at = from; at < from + count; ) {
        int passed = Math.min(bodyBytesLeft, from + count - at);
        if (passed > 0) {
          bodyBytesLeft -= passed;
          at += passed;
        } else {
          takeHeaderByte(into[at++]);
        }
      }
      if (count > 0) {
        heardAtNanos = System.nanoTime();
      }
      return count;
    }

    private void takeHeaderByte(byte next) throws TooLong {
      length = (length << Byte.SIZE) | Byte.toUnsignedInt(next);
      if (++headerBytesRead == HEADER_BYTES) {
        if (length > MESSAGE_BYTES_MAX) {
          throw new TooLong(length);
        }
        headerBytesRead = 0;
        bodyBytesLeft = length - Integer.BYTES;
      }
    }
  }
}
