package dev.dunlin.serve.postgres;

import dev.dunlin.core.SqlException;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.FatalException;
import dev.dunlin.rows.wire.Frontend;
import dev.dunlin.rows.wire.Message;
import dev.dunlin.serve.session.Attempt;
import dev.dunlin.serve.session.Command;
import dev.dunlin.serve.session.Portal;
import dev.dunlin.serve.session.Session;
import dev.dunlin.serve.session.SimpleQuery;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Answers one client's messages, in order. An error costs it a statement, not the connection. */
final class Conversation {
  private final Session session;
  private final Frontend frontend;
  private final Backend backend;
  private final ExtendedQuery extended;
  private final ClientMemory.Share parsing;
  private boolean isIdle = true;
  private boolean isSkippingToSync;

  Conversation(Session session, Frontend frontend, Backend backend, ClientMemory memory) {
    parsing = memory.open("this statement");
    this.session = session;
    this.frontend = frontend;
    this.backend = backend;
    extended = new ExtendedQuery(session, backend);
  }

  void run() throws IOException {
    try {
      while (takeNext()) {
        // No message may stay in this frame, since it is not counted while the client is idle.
      }
    } catch (FatalException fatal) {
      throw new FatalException(session.asAnswer(fatal.error()));
    }
  }

  /** Returns whether more may follow. */
  private boolean takeNext() throws IOException {
    Message message = frontend.next();
    if (message.type() == 'X') {
      return false;
    }
    session.checkLogin();
    if (isSkippingToSync && message.type() != 'S') {
      return true;
    }
    if (isIdle) {
      session.wake();
    }
    isIdle = "QSF".indexOf(message.type()) >= 0;
    Optional<SqlException> error = attempt(message);
    error.ifPresent(session::fail);
    isSkippingToSync = error.isPresent() && !isIdle;
    if (isIdle) {
      session.ready();
    } else if (isSkippingToSync) {
      backend.flush();
    }
    return true;
  }

  private Optional<SqlException> attempt(Message message) throws IOException {
    try (parsing) {
      return Attempt.errorOf(() -> {
        if (message.type() != 'E') {
          extended.sendDescription();
        }
        if (message.type() == 'Q' || message.type() == 'P') {
          parsing.take(Command.parsingBytes(message.body()));
        }
        answer(message);
      });
    }
  }

  private void answer(Message message) throws IOException {
    switch (message.type()) {
      case 'Q' -> simpleQuery(message);
      case 'P' -> extended.parse(message, parsing);
      case 'B' -> extended.bind(message);
      case 'D' -> extended.describe(message);
      case 'E' -> extended.execute(message);
      case 'C' -> extended.close(message);
      case 'H' -> {
        Portal.startBoundQueries(session);
        flush();
      }
      case 'S' -> session.sync();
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
    List<Command> commands = Command.parse(text, parsing);
    if (commands.isEmpty()) {
      backend.signal(Backend.Signal.EMPTY_QUERY);
    }
    new SimpleQuery(session, commands).run();
  }
}
