package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.plan.Violations;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The log that the tries of a named definition share, as one of them sees it.
 *
 * <p>A name's home shard keeps only the first thing that is said under it. So the log is a series
 * of names, and each entry goes to the first that is free. A try logs its {@link Ticket}, and then
 * has the catalog settle every earlier one that has no outcome in the log. It sends its definition
 * only if none of those was made, so at most one ever is.
 */
final class DefinitionTries {
  record Answer(String tag, long version) {}

  /** The codes are stored. */
  private enum Step {
    /** It only shows where the log ends. */
    ASKED('A'),
    SENT('S'),
    FAILED('F'),
    DONE('D');

    private final char code;

    Step(char code) {
      this.code = code;
    }
  }

  /**
   * {@code author} tells the tries apart. {@code version} is the ticket's if it is SENT, and the
   * answer's if it is DONE.
   */
  private record Entry(Step step, long author, long ticket, String tag, long version) {
    Bytes encode() {
      return new Bytes(
          new WireWriter(48)
              .writeByte((byte) step.code)
              .writeLong(author)
              .writeLong(ticket)
              .writeString(tag)
              .writeLong(version)
              .toBytes());
    }

    static Entry decode(Bytes encoded) {
      WireReader in = new WireReader(encoded.array());
      byte code = in.readByte();
      Step step =
          Arrays.stream(Step.values()).filter(one -> one.code == code).findAny().orElseThrow();
      return new Entry(step, in.readLong(), in.readLong(), in.readString(), in.readLong());
    }
  }

  private final Session session;
  private final WriteId name;
  private final long author = ThreadLocalRandom.current().nextLong();

  /** What has been sent and has no outcome yet, by ticket, but for what this try has sent. */
  private final SequencedMap<Long, Entry> unsettled = new LinkedHashMap<>();

  private Optional<Answer> answer = Optional.empty();
  private long ownTicket;
  private int place;

  DefinitionTries(Session session, WriteId name) {
    this.session = session;
    this.name = name;
  }

  static WriteId derived(String part, WriteId name) {
    return new WriteId(part + " of " + name.producer(), name.sequence());
  }

  /** That of the try which has made the definition, if any has. It waits for one that builds. */
  Optional<Answer> firstAnswer() {
    return settledBefore(new Entry(Step.ASKED, author, 0, "", 0));
  }

  Optional<Answer> knownAnswer() {
    return answer;
  }

  /** The ticket under which this try may send the definition, unless another has made it. */
  Optional<Ticket> announce(String tag) {
    Ticket ticket = Ticket.draw(ThreadLocalRandom.current(), session.database().status().version());
    ownTicket = ticket.number();
    Entry sent = new Entry(Step.SENT, author, ownTicket, tag, ticket.sinceVersion());
    return settledBefore(sent).isEmpty() ? Optional.of(ticket) : Optional.empty();
  }

  void succeeded(String tag, long version) {
    note(new Entry(Step.DONE, author, 0, tag, version));
  }

  /** Logs that this try has made nothing, and gives the answer of one that has. */
  Optional<Answer> failed() {
    note(new Entry(Step.FAILED, author, ownTicket, "", 0));
    return answer.isEmpty() && !unsettled.isEmpty() ? firstAnswer() : answer;
  }

  private Optional<Answer> settledBefore(Entry entry) {
    try {
      append(entry);
      while (answer.isEmpty() && !unsettled.isEmpty()) {
        settle(unsettled.firstEntry().getValue());
      }
      return answer;
    } catch (SqlException error) {
      throw unsettled.isEmpty() ? error : inDoubt(error.getMessage());
    } catch (IOException gone) {
      throw inDoubt("the client has gone");
    }
  }

  private static SqlException inDoubt(String cause) {
    return Violations.unknownOutcome(
        "this try was not run, and how an earlier one under its name has ended is not known: "
            + cause);
  }

  private void settle(Entry sent) throws IOException {
    Optional<Database.Defined> made =
        session
            .waiter()
            .await(session.database().settle(new Ticket(sent.ticket(), sent.version())));
    unsettled.remove(sent.ticket());
    if (made.isPresent()) {
      answer = Optional.of(new Answer(sent.tag(), made.get().version()));
      succeeded(sent.tag(), made.get().version());
    } else {
      note(new Entry(Step.FAILED, author, sent.ticket(), "", 0));
    }
  }

  private void note(Entry outcome) {
    try {
      append(outcome);
    } catch (SqlException _) {
      // A later try asks the catalog in its place.
    }
  }

  /** Takes in the entries on the way. It gives up at one that is DONE. */
  private void append(Entry own) {
    while (true) {
      WriteId id = session.principal().scoped(derived("step " + place, name));
      Entry found = Entry.decode(Waiter.outcome(session.database().register(id, own.encode())));
      // Only now, or a failure would leave a free place, past which other tries do not look.
      place++;
      if (found.equals(own)) {
        return;
      }
      switch (found.step()) {
        case ASKED -> {}
        case SENT -> unsettled.put(found.ticket(), found);
        case FAILED -> unsettled.remove(found.ticket());
        case DONE -> {
          answer = Optional.of(new Answer(found.tag(), found.version()));
          return;
        }
      }
    }
  }
}
