package dev.dunlin.serve.postgres;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.serve.room.ClientMemory;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.SimpleQuery;
import dev.dunlin.serve.wire.Backend;
import dev.dunlin.serve.wire.Frontend;
import dev.dunlin.serve.wire.Message;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;

/** Answers one client's messages, in order. An error costs it a statement, not the connection. */
final class Conversation {
  private static final System.Logger LOG = System.getLogger(Conversation.class.getName());

  private static final int TEXT_COPIES = 4;
  private static final int VALUE_BYTES = 600;

  /** With more, a text has too many tokens, or its commas are inside quotes. */
  private static final int VALUES_MAX = 500_000;

  private final Session session;
  private final Frontend frontend;
  private final Backend backend;
  private final ExtendedQuery extended;
  private final ClientMemory.Share parsing;

  Conversation(Session session, Frontend frontend, Backend backend, ClientMemory memory) {
    parsing = memory.open("this statement");
    this.session = session;
    this.frontend = frontend;
    this.backend = backend;
    extended = new ExtendedQuery(session, backend);
  }

  void run() throws IOException {
    boolean idle = true;
    boolean skippingToSync = false;
    for (Message message = frontend.next(); message.type() != 'X'; message = frontend.next()) {
      session.checkLogin();
      if (skippingToSync && message.type() != 'S') {
        continue;
      }
      if (idle) {
        session.wake();
      }
      idle = "QSF".indexOf(message.type()) >= 0;
      Optional<SqlException> error = attempt(message);
      error.ifPresent(session::fail);
      skippingToSync = error.isPresent() && !idle;
      if (idle) {
        session.ready();
      } else if (skippingToSync) {
        backend.flush();
      }
    }
  }

  private Optional<SqlException> attempt(Message message) throws IOException {
    try (parsing) {
      if (message.type() == 'Q' || message.type() == 'P') {
        parsing.take(parsingBytes(message.body()));
      }
      answer(message);
      return Optional.empty();
    } catch (SqlException error) {
      return Optional.of(error);
    } catch (StackOverflowError _) {
      return Optional.of(new SqlException("54001", "the statement is nested too deeply"));
    } catch (RuntimeException bug) {
      LOG.log(Level.ERROR, "a statement failed unexpectedly", bug);
      return Optional.of(new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + bug));
    }
  }

  /** Long statements are lists of values, and a value's syntax takes far more than its text. */
  private static long parsingBytes(byte[] text) {
    int commas = 0;
    for (byte next : text) {
      commas += next == ',' ? 1 : 0;
    }
    return (long) TEXT_COPIES * text.length + (long) VALUE_BYTES * Math.min(commas, VALUES_MAX);
  }

  private void answer(Message message) throws IOException {
    switch (message.type()) {
      case 'Q' -> simpleQuery(message);
      case 'P' -> extended.parse(message);
      case 'B' -> extended.bind(message);
      case 'D' -> extended.describe(message);
      case 'E' -> extended.execute(message);
      case 'C' -> extended.close(message);
      case 'H' -> flush();
      case 'S' -> session.saveHeld();
      case 'F' -> throw SqlException.notSupported("the function call message");
      // Copy data may still come after its COPY has failed.
      default -> {}
    }
    if (backend.isFull()) {
      flush();
    }
  }

  private void flush() throws IOException {
    session.saveHeld();
    backend.flush();
  }

  private void simpleQuery(Message message) throws IOException {
    String text = message.readString();
    message.end();
    session.statements().remove("");
    List<Command> commands = Command.parse(text);
    if (commands.isEmpty()) {
      backend.signal(Backend.Signal.EMPTY_QUERY);
    }
    new SimpleQuery(session, commands).run();
    session.saveHeld();
  }
}
