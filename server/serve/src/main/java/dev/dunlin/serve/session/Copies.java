package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.FatalException;
import dev.dunlin.rows.wire.Message;
import dev.dunlin.serve.copy.CopyInput;
import dev.dunlin.serve.copy.CopyLoader;
import dev.dunlin.serve.copy.CopyWriter;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** COPY, in both directions. */
record Copies(Session session, ClientMemory memory, Writes writes) {
  Result copyIn(Statement.CopyIn copy) throws IOException {
    session.transaction().checkWritable("COPY FROM");
    writes.checkMayInsert(copy.table());
    boolean isDeferring = session.deferred().isDeferring();
    Spill spill = new Spill(this, copy.table());
    CopyLoader loader = new CopyLoader(copy, session.zone(), spill);
    session.backend().copyInResponse(loader.isBinary(), copy.columns().size());
    session.backend().flush();
    try (ClientMemory.Share share = memory.open("this COPY")) {
      Versions versions = session.versions();
      CopyInput.Source data =
          versions.nextWriteId().isPresent()
              ? CopyInput.Source.hashing(this::nextPiece, versions.request())
              : this::nextPiece;
      loader.takeFewerColumnsIf(() -> NameUse.of(session, name -> name).isUsed());
      Batch rows = loader.load(new CopyInput(data), share);
      loader.warnings().forEach(session::warn);
      if (!isDeferring && !session.isLastAfterCopy()) {
        session.deferred().decide(false);
        isDeferring = true;
      }
      long rowCount =
          session.deferred().answer(copy.table(), false, () -> spill.save(rows)).rowCount()
              + spill.rowCount;
      if (spill.hasBegun && !isDeferring) {
        session.deferred().commit();
      }
      return Result.done("COPY " + rowCount);
    }
  }

  /**
   * A COPY that outgrows memory goes on as a transaction, whose rows can go to disk. So all of it
   * is still checked before any is saved. A named one cannot, since its name stands for all its
   * data.
   */
  private static final class Spill implements CopyLoader.Overflow {
    private final Copies copies;
    private final Relation.Table table;
    private final Consumer<Privilege> guard;
    private boolean hasBegun;
    private long rowCount;

    Spill(Copies copies, Relation.Table table) {
      this.copies = copies;
      this.table = table;
      guard = copies.session().principal().uploadGuard(table);
    }

    @Override
    public boolean wants(long heldBytes) {
      ClientMemory memory = copies.memory();
      Session session = copies.session();
      return session.versions().nextWriteId().isEmpty()
          && heldBytes
              > (session.deferred().isDeferring()
                  ? memory.transactionBytesMax()
                  : memory.copyBytesMax());
    }

    @Override
    public void take(Batch rows) {
      hasBegun = true;
      copies.session().deferred().decide(false);
      rowCount += save(rows).rowCount();
    }

    Database.Saved save(Batch rows) {
      guard.accept(Privilege.INSERT);
      if (table.options().revision().isPresent()) {
        guard.accept(Privilege.UPDATE);
      }
      return copies.writes().save(table, new Mutation.Insert(rows, false), false);
    }
  }

  private byte @Nullable [] nextPiece() throws IOException {
    while (true) {
      Message message = session.frontend().next();
      session.waiter().checkCanceled();
      switch (message.type()) {
        case 'd' -> {
          return message.body();
        }
        case 'c' -> {
          return null;
        }
        case 'f' ->
            throw new SqlException(
                SqlState.CANCELED, "COPY from stdin failed: " + message.readString());
        // A driver sends these before it knows that its statement is a COPY.
        case 'H', 'S' -> {}
        default ->
            throw new FatalException(
                Message.violation(
                    "unexpected message type '" + message.type() + "' during COPY from stdin"));
      }
    }
  }

  Result copyOut(Statement.CopyOut copy, Reads reads) throws IOException {
    CopyWriter writer =
        new CopyWriter(
            session.backend(),
            copy.source().fields().orElseThrow(),
            copy.options(),
            session.zone());
    Result result = new Result(reads.open(copy.source()).rows(), "COPY", true);
    try {
      writer.begin();
      result.drain(session, OptionalLong.empty(), writer::write);
      writer.end();
      return Result.done(result.tag());
    } finally {
      result.rows().close();
    }
  }
}
