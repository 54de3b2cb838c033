package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for futures, and puts their failures into words. */
final class Outcomes {
  private static final int CHARACTERS_MAX = 1000;
  private static final String NO_LIBRARY =
      "a library could not be loaded. Snappy and zstd unpack theirs into java.io.tmpdir: start the node with one that it can write to and run from";

  private Outcomes() {}

  /** Throws what the future failed with. */
  static <T> T of(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(failure.getCause());
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  /** Says whether the future is done by then. */
  static boolean await(Future<?> future, long millis) {
    try {
      future.get(millis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller asks for the outcome, or waits again.
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
    return future.isDone();
  }

  /** A failure with its causes, and with no secret of the connector. */
  static String describe(Throwable failure, Connector connector) {
    if (failure instanceof SqlException error) {
      return describe(error);
    }
    List<String> causes = new ArrayList<>();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof Error && !causes.contains(NO_LIBRARY)) {
        causes.addFirst(NO_LIBRARY);
      }
      causes.add(cause.getClass().getSimpleName() + ": " + cause.getMessage());
    }
    String text = String.join(". ", causes);
    for (Option secret : Option.secrets()) {
      text = text.replace(connector.option(secret).orElse("\0"), "(hidden)");
    }
    return storable(text, CHARACTERS_MAX);
  }

  static String describe(SqlException error) {
    String place = error.context().isEmpty() ? "" : error.context() + ": ";
    return storable(
        place + error.getMessage() + (error.detail().isEmpty() ? "" : ". " + error.detail()),
        CHARACTERS_MAX);
  }

  /** The start of a text, with nothing that a cell cannot hold. */
  static String storable(String text, int charactersMax) {
    String start = text.length() > charactersMax ? text.substring(0, charactersMax) + "..." : text;
    return new String(start.getBytes(UTF_8), UTF_8).replace('\0', '\uFFFD');
  }
}
