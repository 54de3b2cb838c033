package dev.dunlin.rows.transaction;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ReceiptParts;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.room.ClientMemory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Saves all of a workspace or none, as one compare-and-set for each table. If those do not fit in
 * an epoch, they are first {@linkplain Database#stage staged} in {@link CommitParts parts}.
 */
public final class Commit {
  /** Giving up on an overloaded cluster would waste the parts that it has taken. */
  private static final int TRIES_MAX = 150;

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Waits for the cluster, for as long as that takes. */
  public interface Waiting {
    <T> T outcome(CompletableFuture<T> answer);
  }

  /** A transaction's name, the token of its {@link Database#claim}, and what to keep under it. */
  public record Name(WriteId id, long token, Bytes request, Bytes standing, ReceiptParts answers) {
    Database.Naming with(Optional<RelationId> staging) {
      Bytes record = new CommitRecord(request, standing, answers.description(), staging).encode();
      return new Database.Naming(
          id, OptionalLong.of(token), new ReceiptParts(record, answers.rows()).encode());
    }
  }

  private final Database database;
  private final Waiting waiting;
  private final LongConsumer saved;

  /** {@code saved} hears the version that has it all. */
  public Commit(Database database, Waiting waiting, LongConsumer saved) {
    this.database = database;
    this.waiting = waiting;
    this.saved = saved;
  }

  /** Throws 40003 if it may be saved. After any other error none of it is. */
  public void run(
      Workspace workspace,
      ClientMemory memory,
      Optional<Name> name,
      Optional<Database.TableChanges> tables) {
    List<Draft> drafts = workspace.drafts().stream().filter(draft -> !draft.isEmpty()).toList();
    drafts.forEach(draft -> draft.commitTo(table(draft.table().id())));
    if (saveWhole(drafts, memory, name, tables)) {
      return;
    }
    // Nobody sees a new table before the commit names it, so it needs no stage to appear whole.
    Map<Boolean, List<Draft>> byIsNew =
        drafts.stream()
            .collect(Collectors.partitioningBy(draft -> StagedName.of(draft.table()).isPresent()));
    List<Draft> ofNewTables = requireNonNull(byIsNew.get(true));
    List<Draft> others = requireNonNull(byIsNew.get(false));
    new CommitParts(ofNewTables, database.memory()).forEach(this::fill);
    if (ofNewTables.isEmpty() || !saveWhole(others, memory, name, tables)) {
      saveStaged(others, name, tables);
    }
  }

  /** For the repeat of a large one, whose rows may still be on their way to their tables. */
  public void finish(RelationId staging) {
    saved.accept(waiting.outcome(database.awaitStaged(staging)));
  }

  /** Does nothing and returns false if the changes do not fit in an epoch. */
  private boolean saveWhole(
      List<Draft> drafts,
      ClientMemory memory,
      Optional<Name> name,
      Optional<Database.TableChanges> tables) {
    if (drafts.isEmpty()
        && name.isEmpty()
        && tables.stream().allMatch(own -> own.change().scope().unchangedSince().isEmpty())) {
      tables.ifPresent(alone ->
          saved.accept(waiting.outcome(database.define(alone.change(), alone.author())).version()));
      return true;
    }
    try (ClientMemory.Share share = memory.open("the COMMIT of this transaction")) {
      Optional<List<Database.Write>> whole =
          new CommitParts(drafts, database.memory()).whole(share);
      Optional<Database.Naming> naming = name.map(given -> given.with(Optional.empty()));
      whole.ifPresent(writes ->
          saved.accept(send(new Database.Commit(writes, naming, tables, false, Optional.empty()))));
      return whole.isPresent();
    }
  }

  private void saveStaged(
      List<Draft> drafts, Optional<Name> name, Optional<Database.TableChanges> tables) {
    List<Relation.Table> targets = drafts.stream().map(Draft::table).toList();
    Database.Staging staging =
        waiting.outcome(database.stage(targets, Optional.empty(), database.caller()));
    try {
      new CommitParts(drafts, database.memory())
          .forEach(
              part -> part.forEach(write -> waiting.outcome(database.write(write.into(staging)))));
      Optional<Database.Naming> naming = name.map(given -> given.with(Optional.of(staging.id())));
      saved.accept(send(Database.Commit.of(staging, naming, tables)));
    } finally {
      var _ = waiting.outcome(database.unstage(staging));
    }
  }

  private void fill(List<Database.Write> part) {
    for (int tries = 1; ; tries++) {
      try {
        var _ = send(new Database.Commit(part, Optional.empty(), false));
        return;
      } catch (SqlException error) {
        if (tries == TRIES_MAX || !error.state().equals(SqlState.OVERLOADED)) {
          throw error;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private long send(Database.Commit commit) {
    return waiting.outcome(database.commit(commit, database.caller())).version();
  }

  private Relation.Table table(RelationId id) {
    return (Relation.Table) database.catalog().find(id).orElseThrow(Violations::dropped);
  }
}
