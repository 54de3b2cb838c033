package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Pages;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rels;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** SELECT, SUBSCRIBE, and cursors over them. */
record Reads(Session session) {
  /** Each takes 2 s, so such a write waits through an outage as long as any other. */
  private static final int FRESH_TRIES_MAX = 5;

  Result open(Statement.Source source) throws IOException {
    Rows rows =
        switch (source) {
          case Statement.Select select -> select(select.query());
          case Statement.Inspect inspect -> held(SessionMeter.running(session, inspect.rows()));
          case Statement.Subscribe subscribe -> {
            session.replies().subscribed(subscribe.relation());
            yield new SubscriptionRows(session, subscribe);
          }
        };
    return new Result(rows.guardedBy(session.readGuard()), "SELECT", true);
  }

  /** A result counts against the node's memory until it is closed. */
  Rows held(Batch all) {
    ClientMemory.Share share = session.memory().open("this result");
    share.take(RowBytes.onHeap(all));
    return heldIn(share, all, session.waiter()::checkCanceled);
  }

  /** The same for the rows of a write that is saved, which can be neither refused nor canceled. */
  Rows heldAnyway(Batch all) {
    return heldAnyway(all, () -> {});
  }

  private Rows heldAnyway(Batch all, Runnable check) {
    ClientMemory.Share share = session.memory().open("this result");
    share.growAnyway(RowBytes.onHeap(all));
    return heldIn(share, all, check);
  }

  private static Rows heldIn(ClientMemory.Share share, Batch all, Runnable check) {
    Rows rows = Rows.of(all);
    return new Rows() {
      @Override
      public @Nullable Batch next(int countMax) throws IOException {
        check.run();
        return rows.next(countMax);
      }

      @Override
      public void close() {
        share.close();
      }
    };
  }

  private Rows select(Query asked) throws IOException {
    if (session.transaction().inBlock() && asksShards(asked)) {
      session.transaction().noteReadOfRows();
    }
    boolean latest = session.settings().get(Setting.READ_MODE).equals("latest");
    Query query = session.deferred().overlaid(asked);
    try {
      return select(asked, query, latest);
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.LIMIT_EXCEEDED)) {
        throw error;
      }
      // An order that nobody has asked for must not cost the answer.
      return select(asked, query.asItComes().orElseThrow(() -> error), latest);
    }
  }

  private Rows select(Query asked, Query query, boolean latest) throws IOException {
    ClientMemory.Share share = session.memory().open("this result");
    boolean isHeld = false;
    try {
      Rows rows = select(asked, query, latest, share);
      isHeld = true;
      return rows;
    } finally {
      if (!isHeld) {
        share.close();
      }
    }
  }

  private Rows select(Query asked, Query query, boolean latest, ClientMemory.Share share)
      throws IOException {
    Runnable confirmGrants = latest ? session.beginConfirmingGrants() : session::confirmGrants;
    Database.Answer answer;
    try {
      long floor = session.versions().floor();
      answer = await(query, paidFor(session.database().readAnySize(query, floor, latest), share));
    } catch (SqlException error) {
      throw ErrorDetails.add(session, query, error);
    }
    try {
      if (latest || answer.stale()) {
        // A lookup may have asked only this node's own shards.
        confirmGrants.run();
      }
      session.checkBinding();
      saw(query, answer);
      noteRead(query, answer);
      if (answer.stale()) {
        // Under "latest", only a suspended view gives a stale answer.
        session.warn(StaleAnswers.warningOrThrow(asked, answer, latest));
      }
      Rows first = heldIn(share, answer.rows(), session.waiter()::checkCanceled);
      return answer.more().map(spool -> followedBy(first, spool)).orElse(first);
    } catch (SqlException error) {
      answer.more().ifPresent(Spool::close);
      throw error;
    }
  }

  /**
   * Counts an answer as it comes, and drops it if there is no room. Among many sessions, each may
   * wait long for its turn to take its own.
   */
  private static CompletableFuture<Database.Answer> paidFor(
      CompletableFuture<Database.Answer> reading, ClientMemory.Share share) {
    CompletableFuture<Database.Answer> paid = new CompletableFuture<>();
    var _ =
        reading.whenComplete((answer, failure) -> {
          if (failure != null) {
            paid.completeExceptionally(failure);
            return;
          }
          try {
            share.take(RowBytes.onHeap(answer.rows()));
            paid.complete(answer);
          } catch (RuntimeException noRoom) {
            paid.completeExceptionally(noRoom);
          }
          if (paid.isCompletedExceptionally()) {
            share.close();
            answer.more().ifPresent(Spool::close);
          }
        });
    var _ = paid.whenComplete((_, _) -> reading.cancel(false));
    return paid;
  }

  private Rows followedBy(Rows first, Spool spool) {
    return new Rows() {
      private Rows page = first;

      @Override
      public @Nullable Batch next(int countMax) throws IOException {
        Batch rows = page.next(countMax);
        while (rows == null && spool.hasNext()) {
          page.close();
          page = heldAnyway(spool.next(), session.waiter()::checkCanceled);
          rows = page.next(countMax);
        }
        return rows;
      }

      @Override
      public void close() {
        page.close();
        spool.close();
      }
    };
  }

  /** The rows that a write is made from. Stale ones would leave out rows that it should change. */
  Batch readForWrite(Query query) throws IOException {
    Database.Answer answer = new SettledSearch(session, query).run(() -> search(query));
    noteReadForWrite(query, answer);
    return answer.rows();
  }

  private void noteRead(Query query, Database.Answer answer) {
    answer
        .catalog()
        .ifPresent(catalog ->
            session.deferred().reads().noteRead(query.rows(), answer.version(), catalog));
  }

  private void noteReadForWrite(Query query, Database.Answer answer) {
    if (session.deferred().isDeferring()) {
      noteRead(query, answer);
      session.deferred().reads().noteUse();
    }
  }

  /** The same for any number of rows. The caller must close the answer's spool. */
  Database.Answer readInPages(Query query, RelationId table) throws IOException {
    SettledSearch.Read read =
        () ->
            await(query, session.database().readInPages(query, table, session.versions().floor()));
    Database.Answer answer = new SettledSearch(session, query).run(() -> untilFresh(read));
    try {
      session.checkBinding();
    } catch (SqlException outdated) {
      answer.more().ifPresent(Spool::close);
      throw outdated;
    }
    noteReadForWrite(query, answer);
    if (session.deferred().isDeferring() || session.versions().nextWriteId().isEmpty()) {
      saw(query, answer);
    }
    return answer;
  }

  Batch finishPage(Pages pages, Query query, List<Shard> shards) throws IOException {
    Database.Answer answer = await(query, pages.finish(query, shards));
    if (!session.deferred().isDeferring()) {
      noteSearch(query, answer);
    }
    return answer.rows();
  }

  private Database.Answer search(Query query) throws IOException {
    if (session.deferred().isDeferring()) {
      return readForTransaction(query, true);
    }
    Database.Answer answer = readFresh(query);
    noteSearch(query, answer);
    return answer;
  }

  private void noteSearch(Query query, Database.Answer answer) {
    // A named write is logged even with no rows, and its repeats must tell only of that version.
    Versions versions = session.versions();
    if (versions.nextWriteId().isEmpty()) {
      saw(query, answer);
      if (answer.rows().isEmpty()) {
        versions.wrote(answer.version());
      }
    }
  }

  /** The same for a write that will wait for its commit. Its caller waits for large writes. */
  Database.Answer readForTransaction(Query asked, boolean fresh) throws IOException {
    Query query = asked.takingPartialVersions();
    Runnable noteFresh = session.freshRead().begin();
    Database.Answer answer = fresh ? readFresh(query) : read(query, true);
    saw(query, answer);
    if (fresh && asksShards(query)) {
      noteFresh.run();
    }
    return answer;
  }

  /**
   * A query of no relation is answered at once, so it shows nothing about the cluster's version.
   */
  static boolean asksShards(Query query) {
    return Rels.needsVersion(query.rows());
  }

  private void saw(Query query, Database.Answer answer) {
    if (asksShards(query)) {
      session.versions().saw(answer.version());
    }
  }

  private Database.Answer readFresh(Query query) throws IOException {
    return untilFresh(() -> read(query, false));
  }

  private static Database.Answer untilFresh(SettledSearch.Read read) throws IOException {
    Database.Answer answer = read.run();
    for (int tries = 1; answer.stale() && tries < FRESH_TRIES_MAX; tries++) {
      answer = read.run();
    }
    if (answer.stale()) {
      throw new SqlException(
              SqlState.UNAVAILABLE, "the rows for this write cannot be read at a fresh version")
          .withDetail("Nothing was saved. The newest version was " + answer.version() + ".");
    }
    return answer;
  }

  private Database.Answer read(Query query, boolean latest) throws IOException {
    return await(query, session.database().read(query, session.versions().floor(), latest));
  }

  private Database.Answer await(Query query, CompletableFuture<Database.Answer> reading)
      throws IOException {
    boolean isTaken = false;
    try {
      Database.Answer answer;
      try {
        answer = session.waiter().await(reading);
      } catch (SqlException error) {
        // An error can quote a row.
        session.readGuard().run();
        throw ErrorDetails.told(session, query, error);
      }
      // A node that was cut off hears of a revoke only as it comes back to read.
      session.readGuard().run();
      isTaken = true;
      return answer;
    } finally {
      // After a cancel, a time-out or the loss of the client, this stops the work on the shards.
      if (!isTaken && !reading.cancel(false) && !reading.isCompletedExceptionally()) {
        reading.resultNow().more().ifPresent(Spool::close);
      }
    }
  }

  Result declare(Statement.Declare declare) throws IOException {
    if (!declare.hold()) {
      session.transaction().requireBlock("DECLARE CURSOR");
    }
    Portal cursor =
        new Portal(session, declare.source().fields(), Formats.TEXT, _ -> open(declare.source()));
    cursor.declare(declare.hold());
    session.portals().makeRoomFor(declare.cursor());
    // A cursor shows the data as of its declaration.
    cursor.result();
    // Its rows are counted already, and it keeps no plan.
    session.portals().put(declare.cursor(), cursor, 0);
    return Result.done("DECLARE CURSOR");
  }

  Result fetch(Statement.Fetch fetch) throws IOException {
    session.confirmGrants();
    Rows rows = session.portals().get(fetch.cursor()).fetch(fetch.count());
    Result result = new Result(rows, fetch.move() ? "MOVE" : "FETCH", true);
    if (!fetch.move()) {
      return result;
    }
    result.drain(session, OptionalLong.empty(), (_, _) -> {});
    return Result.done(result.tag());
  }
}
