package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes a definition at most once under a name. A repeat of a DROP would otherwise take a newer
 * table, and that of a replace or a grant would undo a later one.
 *
 * <p>A name's home shard keeps only the first thing that is said under it. So the tries keep a log
 * under a series of names: each adds an entry at the first place that is free.
 */
final class NamedDefinition {
  /** The definition's statement. */
  interface Action {
    Result run() throws IOException;
  }

  /** The codes are stored. */
  private enum Step {
    BEGUN('B'),
    /** A repeat has found a try under way. It stands for nothing. */
    ASKED('A'),
    FAILED('F'),
    DONE('D');

    private final char code;

    Step(char code) {
      this.code = code;
    }
  }

  /** {@code author} tells the tries apart. Only a step that is DONE has a tag and a version. */
  private record Entry(Step step, long author, String tag, long version) {
    Bytes encode() {
      return new Bytes(
          new WireWriter(32)
              .writeByte((byte) step.code)
              .writeLong(author)
              .writeString(tag)
              .writeLong(version)
              .toBytes());
    }

    static Entry decode(Bytes encoded) {
      WireReader in = new WireReader(encoded.array());
      byte code = in.readByte();
      Step step =
          Arrays.stream(Step.values()).filter(one -> one.code == code).findAny().orElseThrow();
      return new Entry(step, in.readLong(), in.readString(), in.readLong());
    }
  }

  private final Session session;
  private final WriteId name;
  private final long author = ThreadLocalRandom.current().nextLong();
  private int place;

  private NamedDefinition(Session session, WriteId name) {
    this.session = session;
    this.name = name;
  }

  /** Runs any other statement, and a definition with no name, as it is. */
  static Result runOnce(Session session, Statement statement, Action action) throws IOException {
    Versions versions = session.versions();
    Optional<WriteId> given = versions.nextWriteId();
    boolean fillsTable = statement instanceof Statement.CreateAs;
    if (given.isEmpty() || !(fillsTable || statement instanceof Statement.Define)) {
      return action.run();
    }
    session.transaction().checkNotFailed();
    // On a connection, the name is still needed for the write that follows a definition.
    boolean usesNameUp = fillsTable || !session.hasBackend();
    WriteId name =
        usesNameUp
            ? given.get()
            : derived("definition " + versions.numberDefinition(), given.get());
    NamedWrite.claim(session, name, versions.request().finish());
    Result result = new NamedDefinition(session, name).run(action);
    if (usesNameUp) {
      versions.setWriteId(Optional.empty());
    }
    return result;
  }

  private Result run(Action action) throws IOException {
    boolean isUnderWay = false;
    while (true) {
      Entry entry = add(new Entry(isUnderWay ? Step.ASKED : Step.BEGUN, author, "", 0));
      if (entry.step() == Step.DONE) {
        session.versions().wrote(entry.version());
        return Result.done(entry.tag());
      }
      if (entry.author() == author && isUnderWay) {
        throw Violations.unknownOutcome(
                "an earlier try under this name has not ended, and this one was not run")
            .withDetail("Send it again later. If that try's node has failed, look at the catalog.");
      }
      if (entry.author() == author) {
        return make(action);
      }
      isUnderWay = entry.step() != Step.FAILED;
    }
  }

  private Result make(Action action) throws IOException {
    // A client that has given up will come back for the outcome.
    Runnable restore = session.waiter().outlastClient();
    try {
      Result result = action.run();
      end(new Entry(Step.DONE, author, result.tag(), session.versions().lastWrite()));
      return result;
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        end(new Entry(Step.FAILED, author, "", 0));
      }
      throw error;
    } finally {
      restore.run();
    }
  }

  private void end(Entry outcome) {
    try {
      Entry found;
      do {
        found = add(outcome);
      } while (!found.equals(outcome));
    } catch (SqlException _) {
      // This client still gets the true answer. A repeat is told that the outcome is unknown.
    }
  }

  /** Returns what stands at the next place, which is this entry if that was free. */
  private Entry add(Entry entry) {
    WriteId id = session.principal().scoped(derived("step " + place++, name));
    return Entry.decode(Waiter.outcome(session.database().register(id, entry.encode())));
  }

  private static WriteId derived(String part, WriteId name) {
    return new WriteId(part + " of " + name.producer(), name.sequence());
  }
}
