package dev.dunlin.cli.shell;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;

/**
 * Input from another program. Ctrl-C ends that program too, and the end of its pipe must not pass
 * for the end of its data: a cut statement would run, or a cut load be saved.
 */
public final class PipedInput extends FilterInputStream {
  /** The signal was sent before the pipe ended, but the JVM acts on it in another thread. */
  private static final Duration SIGNAL_WAIT = Duration.ofMillis(300);

  private boolean hasEnded;

  public PipedInput(InputStream input) {
    super(input);
  }

  @Override
  public int read() throws IOException {
    return checked(in.read());
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    return checked(in.read(into, from, length));
  }

  private int checked(int result) throws IOException {
    if (result < 0 && !hasEnded) {
      try {
        Thread.sleep(SIGNAL_WAIT);
        // This throws once the JVM has begun to stop.
        Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      } catch (InterruptedException | IllegalStateException _) {
        throw new InterruptedIOException("the command was interrupted");
      }
      hasEnded = true;
    }
    return result;
  }
}
