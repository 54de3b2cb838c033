package dev.dunlin.serve.direct;

import dev.dunlin.client.protocol.Frames;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.IntConsumer;

/**
 * Notices a frame that is long in coming. The client's pings wait behind it, so unless the node
 * speaks up, a slow link looks like a dead node, and the frame is sent again for ever.
 */
final class SlowInput extends FilterInputStream {
  private static final long GAP_NANOS = Duration.ofMillis(200).toNanos();

  private final Runnable stillComing;
  private boolean isInFrame;
  private long sinceNanos;

  SlowInput(InputStream in, Runnable stillComing) {
    super(in);
    this.stillComing = stillComing;
  }

  byte[] readFrame(IntConsumer reserve) throws IOException {
    isInFrame = false;
    return Frames.read(this, Frames.REQUEST_BYTES_MAX, reserve);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count = in.read(bytes, offset, length);
    long now = System.nanoTime();
    if (!isInFrame) {
      isInFrame = true;
      sinceNanos = now;
    } else if (now - sinceNanos > GAP_NANOS) {
      sinceNanos = now;
      stillComing.run();
    }
    return count;
  }
}
