package dev.dunlin.rows.wire;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.rows.room.ClientMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes messages to a client. They gather here until a flush, and can be taken back till then. */
public final class Backend implements Replies {
  public static final String RESULT_TYPE_CHANGED = "cached plan must not change result type";

  private static final int FIRST_BYTES = 512;
  private static final int SEND_BYTES = 64 << 10;

  /** The messages with no body. */
  public enum Signal {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    COPY_DONE('c'),
    EMPTY_QUERY('I'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  private final OutputStream output;
  private final ClientMemory.Share unsent;
  private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BYTES);
  private int messageStart;

  public Backend(OutputStream output, ClientMemory memory) {
    unsent = memory.open("this answer");
    this.output = output;
  }

  public void signal(Signal signal) {
    begin(signal.type).end();
  }

  /** The answer to a request for encryption, which is one byte and no message. */
  public void decline() {
    room(1).put((byte) 'N');
  }

  public void negotiateVersion(int version, List<String> unknownOptions) {
    begin('v').putInt(version).putInt(unknownOptions.size());
    unknownOptions.forEach(this::putString);
    end();
  }

  public void saslMechanisms(List<String> names) {
    begin('R').putInt(10);
    names.forEach(this::putString);
    putByte(0).end();
  }

  public void saslContinue(String text) {
    begin('R').putInt(11).putBytes(text.getBytes(StandardCharsets.UTF_8)).end();
  }

  public void saslFinal(String text) {
    begin('R').putInt(12).putBytes(text.getBytes(StandardCharsets.UTF_8)).end();
  }

  public void authenticationOk() {
    begin('R').putInt(0).end();
  }

  public void parameterStatus(String name, String value) {
    begin('S').putString(name).putString(value).end();
  }

  /** {@code key} is the process id and the secret. */
  public void backendKeyData(long key) {
    begin('K').putInt((int) (key >>> Integer.SIZE)).putInt((int) key).end();
  }

  public void readyForQuery(char status) {
    begin('Z').putByte(status).end();
  }

  @Override
  public void commandComplete(String tag) {
    begin('C').putString(tag).end();
  }

  public void parameterDescription(List<Integer> oids) {
    begin('t').putShort(oids.size());
    oids.forEach(this::putInt);
    end();
  }

  @Override
  public void rowDescription(List<Field> fields, Formats formats) {
    begin('T').putShort(fields.size());
    for (int c = 0; c < fields.size(); c++) {
      Field field = fields.get(c);
      PgType type = PgType.of(field.type());
      // With no table and column numbers, drivers ask the catalog nothing more.
      putString(field.name()).putInt(0).putShort(0);
      PgType element = formats.arrays().get(c);
      putInt(element == null ? PgType.oidOf(field.type()) : element.arrayOid())
          .putShort(type.length())
          .putInt(PgType.modifier(field.type()));
      putShort(formats.isBinary(c) ? 1 : 0);
    }
    end();
  }

  @Override
  public void dataRow(List<Field> fields, Formats formats, ZoneId zone, Batch rows, int row) {
    begin('D').putTuple(fields, formats, zone, rows, row).end();
  }

  /** {@code prefix}, then a row of a binary COPY, which is laid out as a data row is. */
  public void copyTuple(byte[] prefix, List<Field> fields, Batch rows, int row) {
    begin('d').putBytes(prefix).putTuple(fields, Formats.BINARY, ZoneOffset.UTC, rows, row).end();
  }

  public void copyInResponse(boolean binary, int width) {
    copyResponse('G', binary, width);
  }

  public void copyOutResponse(boolean binary, int width) {
    copyResponse('H', binary, width);
  }

  public void copyData(byte[] data) {
    begin('d').putBytes(data).end();
  }

  @Override
  public void error(SqlException error) {
    report('E', "ERROR", error);
  }

  public void fatal(SqlException error) {
    report('E', "FATAL", error);
  }

  @Override
  public void warning(SqlException warning) {
    report('N', "WARNING", warning);
  }

  @Override
  public void notice(String text) {
    report('N', "NOTICE", new SqlException("00000", text));
  }

  /** A place to go back to, which holds until the next flush. */
  public int mark() {
    return buffer.position();
  }

  /** Takes back what was written since {@code mark}. */
  public void rewind(int mark) {
    buffer.position(mark);
    messageStart = mark;
  }

  /** Gives the CommandComplete that starts at {@code mark} another tag of the same length. */
  public void replaceTag(int mark, String tag) {
    int end = mark();
    rewind(mark);
    commandComplete(tag);
    rewind(end);
  }

  public boolean isFull() {
    return buffer.position() >= SEND_BYTES;
  }

  @Override
  public void flushIfFull() throws IOException {
    if (isFull()) {
      flush();
    }
  }

  @Override
  public void flush() throws IOException {
    try (unsent) {
      // A client that does not read keeps it here.
      unsent.growAnyway(buffer.capacity());
      output.write(buffer.array(), 0, buffer.position());
      output.flush();
    }
    buffer = buffer.capacity() > 2 * SEND_BYTES ? ByteBuffer.allocate(FIRST_BYTES) : buffer;
    rewind(0);
  }

  private Backend putTuple(List<Field> fields, Formats formats, ZoneId zone, Batch rows, int row) {
    putShort(fields.size());
    for (int c = 0; c < fields.size(); c++) {
      Object cell = rows.column(c).cell(row);
      if (cell == null) {
        putInt(-1);
        continue;
      }
      Type cellType = fields.get(c).type();
      byte[] value =
          formats.isBinary(c)
              ? binary(cellType, formats.arrays().get(c), cell)
              : TextFormat.format(cellType, cell, zone).getBytes(StandardCharsets.UTF_8);
      putInt(value.length).putBytes(value);
    }
    return this;
  }

  private static byte[] binary(Type type, @Nullable PgType element, Object cell) {
    return element == null
        ? WireValues.binary(type, cell)
        : WireValues.binaryArray(element, (String) cell);
  }

  private void copyResponse(char type, boolean binary, int width) {
    int code = binary ? 1 : 0;
    begin(type).putByte(code).putShort(width);
    for (int c = 0; c < width; c++) {
      putShort(code);
    }
    end();
  }

  private void report(char type, String severity, SqlException error) {
    begin(type).putField('S', severity).putField('V', severity).putField('C', error.state());
    putField('M', error.getMessage()).putField('D', error.detail()).putField('W', error.context());
    // By this name the JDBC driver knows to prepare its statement again.
    putField('R', error.getMessage().equals(RESULT_TYPE_CHANGED) ? "RevalidateCachedQuery" : "");
    putField('P', error.position() > 0 ? Integer.toString(error.position()) : "");
    putByte(0).end();
  }

  private Backend putField(char code, String value) {
    return value.isEmpty() ? this : putByte(code).putString(value);
  }

  /** Drops any message that an exception left unfinished. */
  private Backend begin(char type) {
    buffer.position(messageStart);
    return putByte(type).putInt(0);
  }

  private void end() {
    buffer.putInt(messageStart + 1, buffer.position() - messageStart - 1);
    messageStart = buffer.position();
  }

  private Backend putByte(int value) {
    room(1).put((byte) value);
    return this;
  }

  private Backend putShort(int value) {
    room(Short.BYTES).putShort((short) value);
    return this;
  }

  private Backend putInt(int value) {
    room(Integer.BYTES).putInt(value);
    return this;
  }

  private Backend putBytes(byte[] value) {
    room(value.length).put(value);
    return this;
  }

  /** A zero byte would end the string early, and make nonsense of the rest of the message. */
  private Backend putString(String value) {
    return putBytes(value.replace('\0', '?').getBytes(StandardCharsets.UTF_8)).putByte(0);
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + bytes);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
