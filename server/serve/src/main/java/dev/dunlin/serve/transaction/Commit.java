package dev.dunlin.serve.transaction;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.MutationCodec;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.room.ClientMemory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/**
 * Saves a workspace, as one compare-and-set for each table. If they fit in an epoch, the cluster
 * saves all of them or none.
 *
 * <p>A larger one is saved in {@link CommitParts parts}, once all have been tried, which holds
 * their keys. Under a name, the later parts are first copied to the cluster. So a repeat finishes
 * it from those copies, and never computes rows from tables that the first try has changed.
 */
public final class Commit {
  /** Once some parts are saved, giving up on an overloaded cluster is worse than waiting for it. */
  private static final int TRIES_MAX = 150;

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Waits for the cluster, for as long as that takes. */
  public interface Waiting {
    <T> T outcome(CompletableFuture<T> answer);
  }

  /** A transaction's name, the token of its {@link Database#claim}, and what to keep under it. */
  public record Name(WriteId id, long token, Bytes request, Bytes standing, Bytes answers) {
    Database.Naming with(Optional<CommitRecord.Rest> rest) {
      return new Database.Naming(
          id, OptionalLong.of(token), new CommitRecord(request, standing, answers, rest).encode());
    }
  }

  private final Database database;
  private final Waiting waiting;
  private final LongConsumer saved;
  private int partCount;

  /** New tables must show before a row is removed, and old ones go only after all is copied. */
  private int definingPart = -1;

  private OptionalLong holder = OptionalLong.empty();

  /** {@code saved} hears the version of each part. */
  public Commit(Database database, Waiting waiting, LongConsumer saved) {
    this.database = database;
    this.waiting = waiting;
    this.saved = saved;
  }

  /**
   * A named one has no {@code tables}. Throws 40003 if some of it may be saved. After any other
   * error none is.
   */
  public void run(
      Workspace workspace,
      ClientMemory memory,
      Optional<Name> name,
      Optional<Database.TableChanges> tables) {
    List<Draft> drafts = workspace.drafts().stream().filter(draft -> !draft.isEmpty()).toList();
    if (drafts.isEmpty() && name.isEmpty()) {
      tables.ifPresent(alone ->
          saved.accept(waiting.outcome(database.define(alone.change(), alone.author())).version()));
      return;
    }
    drafts.forEach(draft -> draft.follow(table(draft.table().id())));
    CommitParts parts = new CommitParts(drafts, database.memory());
    try (ClientMemory.Share share = memory.open("the COMMIT of this transaction")) {
      Optional<List<Database.Write>> whole = parts.whole(share);
      if (whole.isPresent()) {
        saveFirst(whole.get(), name.map(given -> given.with(Optional.empty())), tables);
      } else {
        String producer = WriteId.dated("commit " + UUID.randomUUID(), database.status().version());
        holder = OptionalLong.of(CommitRecord.Rest.holderOf(producer));
        try {
          saveInParts(parts, name, producer, tables);
        } finally {
          database.letGo(holder.getAsLong());
        }
      }
    }
  }

  /** Saves the parts that an earlier try has left, or finds that there are none. */
  public void finish(CommitRecord.Rest rest) {
    holder = OptionalLong.of(CommitRecord.Rest.holderOf(rest.producer()));
    for (int part = 1; part < rest.partCount(); part++) {
      WriteId saving = rest.savingOf(part);
      WriteId copy = rest.copyOf(part);
      afterFirst(() -> {
        if (!isSaved(saving)) {
          saveLater(
              decode(lookUp(copy).orElseThrow().description()),
              Optional.of(saving),
              Optional.empty());
        }
      });
    }
  }

  private void saveInParts(
      CommitParts parts,
      Optional<Name> name,
      String producer,
      Optional<Database.TableChanges> tables) {
    partCount = 0;
    parts.forEach(part -> {
      var _ =
          sendPatiently(
              new Database.Commit(part, Optional.empty(), Optional.empty(), true, holder),
              database.caller());
      if (definingPart < 0
          && part.stream()
              .anyMatch(write ->
                  Arrays.stream(write.mutation().rows().weights())
                      .anyMatch(weight -> weight < 0))) {
        definingPart = partCount;
      }
      partCount++;
    });
    Optional<CommitRecord.Rest> rest = name.map(_ -> new CommitRecord.Rest(producer, partCount));
    rest.ifPresent(copies ->
        forEach(
            parts,
            (part, number) -> {
              if (number > 0) {
                Database.Naming copy =
                    new Database.Naming(copies.copyOf(number), OptionalLong.empty(), encode(part));
                var _ =
                    sendPatiently(
                        new Database.Commit(
                            List.of(), Optional.of(copy), Optional.empty(), false, holder),
                        database.caller());
              }
            }));
    forEach(
        parts,
        (part, number) -> {
          Optional<Database.TableChanges> own =
              tables.filter(_ -> number == (definingPart < 0 ? partCount - 1 : definingPart));
          if (number == 0) {
            saveFirst(part, name.map(given -> given.with(rest)), own);
          } else {
            afterFirst(() -> saveLater(part, rest.map(names -> names.savingOf(number)), own));
          }
        });
  }

  private static void forEach(CommitParts parts, ObjIntConsumer<List<Database.Write>> action) {
    AtomicInteger number = new AtomicInteger();
    parts.forEach(part -> action.accept(part, number.getAndIncrement()));
  }

  private void saveFirst(
      List<Database.Write> part,
      Optional<Database.Naming> naming,
      Optional<Database.TableChanges> tables) {
    saved.accept(send(new Database.Commit(part, naming, tables, false, holder), database.caller()));
  }

  /** It goes on if the client leaves. It compares each row, and so overwrites no later write. */
  private void saveLater(
      List<Database.Write> part, Optional<WriteId> name, Optional<Database.TableChanges> tables) {
    Optional<Database.Naming> naming =
        name.map(id -> new Database.Naming(id, OptionalLong.empty(), new Bytes(new byte[0])));
    try {
      saved.accept(
          sendPatiently(
              new Database.Commit(part, naming, tables, false, holder),
              Caller.staying(database.tenure())));
    } catch (SqlException error) {
      // Another try under the name may have been quicker.
      if (name.isEmpty() || !isSaved(name.get())) {
        throw error;
      }
    }
  }

  private boolean isSaved(WriteId part) {
    Optional<Database.Receipt> receipt = lookUp(part);
    receipt.ifPresent(found -> saved.accept(found.version()));
    return receipt.isPresent();
  }

  /** No part needs a claim to be saved, so all tries use one token. */
  private Optional<Database.Receipt> lookUp(WriteId part) {
    return waiting.outcome(database.claim(part, 0));
  }

  private static void afterFirst(Runnable step) {
    try {
      step.run();
    } catch (SqlException error) {
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? error
          : Violations.unknownOutcome(error.getMessage()).withDetail(error.detail());
    }
  }

  private long sendPatiently(Database.Commit commit, Caller caller) {
    for (int tries = 1; ; tries++) {
      try {
        return send(commit, caller);
      } catch (SqlException error) {
        if (tries == TRIES_MAX || !error.state().equals(SqlState.OVERLOADED)) {
          throw error;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private long send(Database.Commit commit, Caller caller) {
    return waiting.outcome(database.commit(commit, caller)).version();
  }

  private Relation.Table table(RelationId id) {
    return (Relation.Table) database.catalog().find(id).orElseThrow(Violations::dropped);
  }

  private static Bytes encode(List<Database.Write> part) {
    return new Bytes(
        WireWriter.encode(out ->
            out.writeList(
                part,
                (write, to) ->
                    MutationCodec.write(
                        write.mutation(), to.writeInt(write.table().id().number())))));
  }

  private List<Database.Write> decode(Bytes copy) {
    return new WireReader(copy.array())
        .readList(
            in -> CommitParts.write(table(new RelationId(in.readInt())), MutationCodec.read(in)));
  }
}
