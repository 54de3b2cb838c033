package dev.dunlin.chaos.history;

import java.io.BufferedWriter;
import java.io.FileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;

/** Writes a history file, and keeps the run's clock. Any thread may use it. */
public final class Recorder implements AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final BufferedWriter out;
  private final Consumer<String> log;
  private boolean closed;

  public Recorder(Path file, Consumer<String> log) throws IOException {
    // A stream, since interrupting a thread that writes to a channel would close the file.
    out = new BufferedWriter(new FileWriter(file.toFile(), StandardCharsets.UTF_8));
    out.write(History.HEADER + "\n");
    this.log = log;
  }

  public long now() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  public static double seconds(long micros) {
    return (double) Math.round((double) micros / 1e3) / 1e3;
  }

  public void add(Event event) {
    String line = History.JSON.writeValueAsString(event) + "\n";
    synchronized (this) {
      try {
        if (!closed) {
          out.write(line);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public void breach(Promise promise, String what) {
    add(new Event.Breach(promise, now(), what));
    say(promise + " is broken: " + what);
  }

  /** Tells the user, with the time of day too, as the nodes' logs have it. */
  public void say(String line) {
    log.accept(
        String.format(
            Locale.ROOT,
            "%1$tT.%1$tL %2$7.2f s  %3$s",
            System.currentTimeMillis(),
            seconds(now()),
            line));
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
  }
}
