package dev.dunlin.serve.direct;

import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.api.Database;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.serve.login.Principal;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Joins the parts of one connection's {@link BackupCall}s, and runs them for an administrator. */
final class BackupCalls {
  /** A call is held as it came, decoded, and encoded again for its shards. */
  private static final long COPIES = 4;

  /** Neither an engine's thread nor the connection's may spend its time on whole blocks. */
  private static final Executor ASIDE = Thread::startVirtualThread;

  /**
   * A job computes for long, and would hold up the sessions that share a virtual thread's carrier.
   */
  private final ExecutorService jobs =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("backup").factory());

  private final Database database;
  private final Principal principal;
  private final ClientMemory memory;

  private ByteArrayOutputStream parts = new ByteArrayOutputStream();
  private ClientMemory.Share share;

  /** Why the call whose parts are coming will fail. */
  private @Nullable SqlException refusal;

  BackupCalls(Database database, Principal principal, ClientMemory memory) {
    this.database = database;
    this.principal = principal;
    this.memory = memory;
    share = newShare();
  }

  /** Gives the answer, once it has the last part. That never completes with a failure. */
  Optional<CompletableFuture<Response>> take(Request.Backup part) {
    if (refusal == null) {
      try {
        principal.checkAdministers("to back up or restore");
        share.take(COPIES * part.part().array().length);
        parts.writeBytes(part.part().array());
      } catch (SqlException error) {
        refusal = error;
      }
    }
    if (!part.isLast()) {
      return Optional.empty();
    }
    CompletableFuture<Response> answer =
        refusal == null ? run(parts.toByteArray()) : CompletableFuture.failedFuture(refusal);
    ClientMemory.Share used = share;
    parts = new ByteArrayOutputStream();
    share = newShare();
    refusal = null;
    return Optional.of(
        answer
            .whenComplete((_, _) -> used.close())
            .exceptionally(failure -> DirectSession.failure(failure, SqlState.INTERNAL_ERROR)));
  }

  /** Gives up a call whose last part has not come, and the jobs that run. */
  void close() {
    var _ = jobs.shutdownNow();
    share.close();
  }

  private CompletableFuture<Response> run(byte[] call) {
    return CompletableFuture.completedFuture(new WireReader(call))
        .thenComposeAsync(in -> BackupCall.run(in, database, jobs), ASIDE)
        .thenApplyAsync(write -> new Response.Backup(new Bytes(WireWriter.encode(write))), ASIDE);
  }

  private ClientMemory.Share newShare() {
    return memory.open("this step of a restore");
  }
}
