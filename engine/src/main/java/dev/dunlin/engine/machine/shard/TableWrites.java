package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.RoutedOutcome;
import dev.dunlin.engine.machine.protocol.RoutedRows;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RestoreMarker;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies each logged write to one shard's tables exactly once, and answers dry runs. */
final class TableWrites {
  private final Shard shard;
  private final Tables tables;
  private final StagedWrites stagedWrites;
  private PreparedPieces prepared = new PreparedPieces();

  TableWrites(Shard shard, Tables tables) {
    this.shard = shard;
    this.tables = tables;
    stagedWrites = new StagedWrites(shard, tables);
  }

  /** Takes a piece from the log. If somebody waits for it, {@code answer} hears by the close. */
  void take(
      Command.OfPiece command,
      long epoch,
      CatalogVersion catalog,
      Optional<Consumer<Outcome>> answer) {
    if (command instanceof Command.Prepare prepare) {
      boolean isInTime = prepare.epoch() == epoch;
      if (isInTime) {
        prepared.add(prepare, answer.isPresent());
      }
      answer.ifPresent(to ->
          to.accept(
              isInTime && prepared.knowsAllKeys()
                  ? judge(prepare, catalog)
                  : new Outcome.Postponed()));
    } else {
      prepared.inTurn(
          command,
          () -> {
            Outcome outcome = apply(command, epoch, catalog);
            answer.ifPresent(to -> to.accept(outcome));
          });
    }
  }

  /** Takes the pieces of many writes. {@code answer} hears of the unusual outcomes by the close. */
  void take(
      Command.RoutedWrites routed,
      long epoch,
      CatalogVersion catalog,
      Consumer<List<RoutedOutcome>> answer) {
    prepared.inTurn(
        routed,
        () -> {
          List<RoutedOutcome> unusual = new ArrayList<>();
          for (RoutedRows rows : routed.tables()) {
            PieceBatch batch =
                new PieceBatch(
                    rows,
                    routed.shard(),
                    epoch,
                    piece -> apply(piece, epoch, catalog),
                    unusual::add);
            if (routed.shard().equals(shard.id())
                && isPlain(rows.table(), catalog)
                && !tables.isStale(rows.puts().width(), tables.table(rows.table(), catalog))) {
              batch.applyTo(
                  new PieceBatch.Target(
                      tables.table(rows.table(), catalog),
                      tables.deduplicationStore(),
                      tables.clockMicros(),
                      catalog.numbering().versionOf(epoch)));
            } else {
              batch.applyOneByOne();
            }
          }
          answer.accept(unusual);
        });
  }

  /** Whether a table exists, and no large write, subscription or uncommitted column concerns it. */
  private boolean isPlain(RelationId id, CatalogVersion catalog) {
    return catalog.find(id).isPresent()
        && catalog.preparedTable(id).isEmpty()
        && StagingTable.of(tables.table(id, catalog).definition()).isEmpty()
        && !tables.stagingTables.isAnyOn(id)
        && !tables.subscribedTables.contains(id);
  }

  /** Applies the prepared pieces of these attempts, and drops the others. Call before the close. */
  void commit(List<Long> winners, long epoch, CatalogVersion catalog) {
    if (prepared.isEmpty()) {
      return;
    }
    prepared.finish(
        winners,
        piece -> {
          if (piece instanceof Command.Seal seal) {
            stagedWrites.seal(seal, epoch, catalog);
          } else if (piece instanceof Command.Guard guard) {
            tables.guarded.add(guard.table());
          } else if (!(piece instanceof Command.Register receipt)) {
            // Its gateway has had the outcome since it was prepared.
            var _ = apply(piece, epoch, catalog, false);
          } else if (tables.deduplicationStore().earlier(receipt.id(), receipt.from()) == null) {
            tables
                .deduplicationStore()
                .rememberReceipt(
                    receipt,
                    epoch,
                    table -> catalog.find(table).orElse(null) instanceof Relation.Table);
          }
        });
    prepared = new PreparedPieces();
    tables.guarded.clear();
  }

  Outcome apply(Command.OfPiece command, long epoch, CatalogVersion catalog) {
    return apply(command, epoch, catalog, true);
  }

  private Outcome apply(
      Command.OfPiece command, long epoch, CatalogVersion catalog, boolean isAwaited) {
    if (command instanceof Command.Load load) {
      return orRejected(() -> load(load, epoch, catalog));
    }
    Outcome outcome = earlier(command, command.from(), catalog);
    if (outcome != null) {
      return outcome;
    }
    if (command instanceof Command.StagedWrite staged) {
      return stagedWrites.stage(staged, epoch, catalog);
    }
    if (command instanceof Command.Claim claim) {
      return orRejected(() -> {
        Tables.requireReached(claim.id(), epoch, catalog);
        tables.deduplicationStore().claim(claim.id(), claim.token(), epoch);
        requireClaim(claim.id(), claim.token());
        return Outcome.Passed.NO_ROWS;
      });
    }
    outcome =
        switch (command) {
          case Command.Register register ->
              orRejected(() -> {
                Tables.requireReached(register.id(), epoch, catalog);
                return new Outcome.Registered(register.description());
              });
          case Command.Write write when write.report() == Command.Report.EARLIER_OUTCOME ->
              new Outcome.Rejected(neverSaved());
          case Command.Write write -> applyNew(write, epoch, catalog);
          case Command.Refusal refusal -> new Outcome.Rejected(refusal.error());
          case Command.Claim _,
              Command.Prepare _,
              Command.StagedWrite _,
              Command.Seal _,
              Command.Guard _,
              Command.Load _ ->
              throw new IllegalArgumentException("it settles no piece: " + command);
        };
    // Rejections are remembered too: a late copy must not succeed after the client was told no.
    if (!(command instanceof Command.Write write) || catalog.level() == Level.V5) {
      tables.deduplicationStore().remember(command.id(), command.from(), epoch, outcome);
    } else if (catalog.level().isAtLeast(Level.V7)
        && write.from() == 0
        && outcome.equals(RoutedOutcome.usual(epoch))) {
      tables.deduplicationStore().rememberUsual(write.id(), epoch);
    } else if (write.id().isOfGateway()) {
      tables
          .deduplicationStore()
          .rememberUnnamed(write.id(), write.from(), epoch, outcome, isAwaited);
    } else {
      tables
          .deduplicationStore()
          .rememberNamed(write.id(), write.from(), epoch, outcome, write.table());
    }
    return outcome;
  }

  /** The answer for a piece that must not be applied now, or null if it is new. */
  private @Nullable Outcome earlier(Command.OfPiece command, int from, CatalogVersion catalog) {
    Command.OfPiece piece =
        command instanceof Command.StagedWrite staged ? staged.piece() : command;
    return tables
        .deduplicationStore()
        .earlier(
            piece.id(),
            from,
            restored ->
                piece instanceof Command.Write write && catalog.find(write.table()).isPresent()
                    ? RestoredWrite.answer(
                        restored,
                        write,
                        new KeyByKey(
                                tables.table(write.table(), catalog), write, tables.clockMicros())
                            .keyHashes())
                    : RestoredWrite.answerWithoutRows(restored));
  }

  /** After a split, each half takes its own keys of the whole's block, and all else. */
  private Outcome load(Command.Load load, long epoch, CatalogVersion catalog) {
    RestoreMarker.requireRestoring(load.backup(), catalog);
    BackupBlock block = load.block();
    RelationId owner = new RelationId(block.owner());
    Batch rows = block.rows();
    switch (block.kind()) {
      case ROWS -> {
        Table table = tables.table(owner, catalog);
        table.load(
            epoch,
            Hashing.within(rows, rows.columns(table.definition().primaryKey()), shard::holds));
      }
      case TOMBSTONES -> {
        int keyWidth = rows.width() - 2;
        Batch own = Hashing.within(rows, rows.columns().subList(0, keyWidth), shard::holds);
        tables.table(owner, catalog).loadTombstones(epoch, own.withColumns(0, keyWidth), own);
      }
      case WRITES -> tables.deduplicationStore().loadWrites(rows, epoch);
      case FORGOTTEN_WRITES -> tables.deduplicationStore().loadTraces(rows, epoch);
      case KEY_ORDER -> tables.loadKeyOrder(rows, tables.table(owner, catalog).definition(), epoch);
      case SOURCE_POSITIONS -> tables.restoredPlaces.load(block.owner(), rows, epoch);
    }
    return new Outcome.Applied(epoch, Command.Write.END, Optional.empty(), Optional.empty());
  }

  /** Says what a prepared piece will come to if its attempt wins, and changes no row. */
  private Outcome judge(Command.Prepare prepare, CatalogVersion catalog) {
    if (prepare.piece() instanceof Command.Seal seal) {
      return orRejected(() -> {
        stagedWrites.checkSeal(seal, catalog);
        return new Outcome.Prepared(
            Outcome.Passed.NO_ROWS, prepared.rivalsOf(prepare, new long[0]));
      });
    }
    if (prepare.piece() instanceof Command.Guard guard) {
      return orRejected(() -> {
        check(guard, catalog);
        return new Outcome.Prepared(
            Outcome.Passed.NO_ROWS, prepared.rivalsOf(prepare, new long[0]));
      });
    }
    Outcome earlier = earlier(prepare.piece(), prepare.from(), catalog);
    if (earlier instanceof Outcome.Rejected) {
      return earlier;
    }
    return orRejected(() -> {
      Tables.requireReached(prepare.id(), prepare.epoch(), catalog);
      if (prepare.piece() instanceof Command.Write write) {
        KeyByKey piece =
            new KeyByKey(tables.table(write.table(), catalog), write, tables.clockMicros());
        if (earlier == null) {
          var _ = tables.targetOf(write, prepare.epoch(), catalog);
        }
        if (earlier == null
            && tables.stagingTables.on(write.table()).stream()
                .anyMatch(stage -> stage.hasAny(write.mutation().rows()))) {
          return new Outcome.Postponed();
        }
        return new Outcome.Prepared(
            earlier != null ? earlier : piece.foresee(prepare.epoch()),
            prepared.rivalsOf(prepare, piece.keyHashes()));
      }
      if (earlier != null) {
        throw Conflicts.takenOver();
      }
      prepare.token().ifPresent(token -> requireClaim(prepare.id(), token));
      return new Outcome.Prepared(Outcome.Passed.NO_ROWS, prepared.rivalsOf(prepare, new long[0]));
    });
  }

  /** Another write's staged rows would reach the table after the commit. */
  private void check(Command.Guard guard, CatalogVersion catalog) {
    Table table = tables.table(guard.table(), catalog);
    if (table.written.mayHaveAny(guard.readEpoch(), Long.MAX_VALUE)
        || tables.stagingTables.on(guard.table()).stream()
            .anyMatch(stage -> !guard.stages().contains(stage.stagingTable.id()))) {
      throw Violations.conflict(
          "Others may have written to \"%s\" since the transaction read it, and it drops or replaces that table, a column that it read, or a source of it. Stop the writers first."
              .formatted(table.definition().name()));
    }
  }

  private void requireClaim(WriteId name, long token) {
    if (!tables.deduplicationStore().isClaimedBy(name, token)) {
      throw Conflicts.takenOver();
    }
  }

  private static Outcome orRejected(Supplier<Outcome> work) {
    try {
      return work.get();
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
  }

  private static SqlException neverSaved() {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "the first try of this write did not finish, and its query now gives other rows")
        .withDetail("To save those that are missing, use a new name.");
  }

  private Outcome applyNew(Command.Write write, long epoch, CatalogVersion catalog) {
    Table table;
    try {
      table = tables.targetOf(write, epoch, catalog);
    } catch (RuntimeException failure) {
      return new Outcome.Rejected(SqlException.of(failure));
    }
    KeyByKey piece = new KeyByKey(table, write, tables.clockMicros());
    if (StagingTable.of(table.definition()).isPresent()) {
      // To delete a row from a committed stage is to move it to its table.
      tables
          .stagingTables
          .find(write.table())
          .ifPresent(stage ->
              stage.move(
                  piece.rowsOn(shard),
                  epoch,
                  tables.stagingTables.on(stage.stagingTable.target())));
      return piece.untouched(epoch);
    }
    if (!(write.mutation() instanceof Mutation.Sourced sourced)) {
      return applyAfterStages(piece, write.table(), epoch);
    }
    // Guards were judged as the piece was prepared. Its own earlier rows may break them by now.
    return catalog.connectors().isDropped(sourced.source())
        ? new Outcome.Rejected(Violations.dropped())
        : applyAfterStages(
            new KeyByKey(
                table,
                write.with(
                    tables.sift(
                        sourced.unguarded(),
                        table.definition(),
                        epoch,
                        catalog.numbering().versionOf(epoch),
                        catalog.level())),
                tables.clockMicros()),
            write.table(),
            epoch);
  }

  private Outcome applyAfterStages(KeyByKey piece, RelationId table, long epoch) {
    tables.stagingTables.on(table).forEach(stage -> stage.giveWay(piece.rowsOn(shard), epoch));
    return piece.apply(shard, epoch);
  }

  /** Answers a {@link Message.Try}. */
  Outcome tryOut(
      Command.Write write,
      Message.Try.Aim aim,
      Optional<RelationId> stage,
      long atMicros,
      CatalogVersion catalog) {
    // Once its first piece is settled, a trial could only find the write's own rows in the way.
    Outcome earlier = earlier(write, 0, catalog);
    boolean judges = aim != Message.Try.Aim.WEIGH;
    if (judges && earlier instanceof Outcome.Rejected) {
      return earlier;
    }
    // Partial rows come to their trial in another order, and so at other places.
    if (judges
        && earlier != null
        && !(write.mutation() instanceof Mutation.Put put && put.isPartial())
        && earlier(write, write.from(), catalog) instanceof Outcome.Applied saved) {
      return new Outcome.Settled(saved.to(), saved.returned().map(RowBytes::of).orElse(0L));
    }
    OptionalLong judgedAtMicros =
        judges && earlier == null
            ? OptionalLong.of(Math.max(atMicros, tables.clockMicros()))
            : OptionalLong.empty();
    return orRejected(() -> {
      Table table = tables.table(write.table(), catalog);
      Trials trials = new Trials(tables.stagingTables, prepared);
      Optional<StagedRows> moved = tables.stagingTables.find(write.table());
      if (moved.isPresent()) {
        return trials.weighMove(write, table, moved.get().target);
      }
      if (!judges) {
        tables.measureSome(table);
      }
      // The stage in its way could be that of its own first try.
      return judges && earlier != null
          ? new Trial(table, write, judgedAtMicros).run()
          : trials.run(write, table, judgedAtMicros, stage);
    });
  }

  void tick(Command.Tick tick, long epoch, CatalogVersion catalog) {
    prepared.inTurn(tick, () -> tables.tick(tick, epoch, catalog));
  }

  void forgetOutcomes(Command.Forget forget, long epoch, CatalogVersion catalog, long upgraded) {
    tables.follow(catalog);
    prepared.inTurn(
        forget,
        () -> tables.deduplicationStore().forget(forget, epoch, catalog.numbering(), upgraded));
  }
}
