package dev.dunlin.node;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.dunlin.core.MalformedException;
import java.io.File;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the messages of one thread's links with zstd. Each is compressed by itself, so a
 * message for several peers is compressed once, and a link needs no memory of what it has sent. See
 * journal/bytes-between-nodes.md.
 */
final class Compression {
  /** Set in the length of a message that is compressed. */
  static final int FLAG = 1 << 31;

  /** A shorter message gains too few bytes to pay for the call. */
  static final int BYTES_MIN = 512;

  /** A longer message would hold up its thread. This also bounds what a receiver must expand. */
  static final int BYTES_MAX = 4 << 20;

  private static final int LEVEL = 1;

  /** To make these for each message took 6% of an event loop. A link's thread lasts as its node. */
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));

  private static final ThreadLocal<ZstdDecompressCtx> EXPANDER =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  /** Netty's setting serves both libraries, so an operator has only one folder to name. */
  private static final File LIBRARY_FOLDER =
      new File(System.getProperty("io.netty.native.workdir", System.getProperty("java.io.tmpdir")));

  @SuppressWarnings("ArrayRecordComponent") // Nobody changes the arrays, or compares the records.
  private record Done(byte[] message, byte[] compressed) {}

  /** Counts the messages of all of a node's links. */
  static final class Totals {
    final LongAdder sentBytes = new LongAdder();
    final LongAdder savedBytes = new LongAdder();
  }

  private final BooleanSupplier isOn;
  private final Totals totals;

  /** What was compressed since {@link #forget}, by its length. */
  private final Map<Integer, Done> recent = new HashMap<>();

  Compression(BooleanSupplier isOn, Totals totals) {
    this.totals = totals;
    this.isOn = isOn;
  }

  /** Call as a message is sent. Null if it is to go as it is. */
  byte @Nullable [] compress(byte[] message) {
    byte[] compressed = compressIfItPays(message);
    int sentBytes = (compressed == null ? message : compressed).length;
    totals.sentBytes.add(sentBytes);
    totals.savedBytes.add(message.length - sentBytes);
    return compressed;
  }

  private byte @Nullable [] compressIfItPays(byte[] message) {
    if (message.length < BYTES_MIN || message.length > BYTES_MAX || !isOn.getAsBoolean()) {
      return null;
    }
    Done done = recent.get(message.length);
    // The log seals a message for each keeper, so equal messages need not be one array.
    if (done == null || !Arrays.equals(done.message(), message)) {
      loadLibrary();
      done = new Done(message, COMPRESSOR.get().compress(message));
      recent.put(message.length, done);
    }
    return done.compressed().length < message.length ? done.compressed() : null;
  }

  /** Call once the links have written what they can. */
  void forget() {
    recent.clear();
  }

  /**
   * @throws MalformedException if it is damaged, or would expand to more than {@code bytesMax}
   */
  static byte[] expand(byte[] compressed, int bytesMax) {
    loadLibrary();
    long length = compressed.length == 0 ? -1 : Zstd.getFrameContentSize(compressed);
    if (length < BYTES_MIN || length > Math.min(bytesMax, BYTES_MAX)) {
      throw new MalformedException("a compressed message that claims " + length + " bytes");
    }
    byte[] message = new byte[(int) length];
    try {
      MalformedException.require(
          EXPANDER.get().decompress(message, compressed) == length,
          "a compressed message is cut short");
    } catch (ZstdException e) {
      throw new MalformedException("a compressed message is damaged: " + e.getMessage());
    }
    return message;
  }

  private static void loadLibrary() {
    try {
      Native.load(LIBRARY_FOLDER);
    } catch (LinkageError e) {
      throw new NodeException(
          "a cluster with spares compresses its links with zstd, which did not load from %s. If that folder cannot hold programs, name another with -Dio.netty.native.workdir"
              .formatted(LIBRARY_FOLDER),
          e);
    }
  }
}
