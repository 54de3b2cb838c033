package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps each table's {@link BuildReadAhead} going, and publishes how far they have got. */
final class BuildPreparation {
  /** The slices of all tables may take this part of what the shard may hold of recent rows. */
  private static final int ROOM_PART = 4;

  private final Tables tables;
  private final Turns turns;
  private final LongSupplier recentBytesMax;
  private @Nullable Plan plan;
  private List<Scan> scans = List.of();
  private volatile List<ReadAheadReport> reports = List.of();

  BuildPreparation(Tables tables, Turns turns, LongSupplier recentBytesMax) {
    this.tables = tables;
    this.turns = turns;
    this.recentBytesMax = recentBytesMax;
  }

  /** Any thread may call. */
  List<ReadAheadReport> reports() {
    return reports;
  }

  /** To be called as each epoch closes, with its plan and its time. */
  @SuppressWarnings("ReferenceEquality") // A plan is the same object until it changes.
  void follow(Plan ofEpoch, long epoch, long micros, long finished) {
    if (ofEpoch != plan) {
      plan = ofEpoch;
      // A join that multiplies takes far smaller steps than are worth reading ahead for.
      scans =
          ofEpoch.scans().stream()
              .filter(scan -> scan.ofTable().isPresent() && !scan.amplified())
              .toList();
    }

    long roomBytes = recentBytesMax.getAsLong() / ROOM_PART / Math.max(1, scans.size());
    tables.forEach((id, table) ->
        table
            .builds()
            .follow(
                scans.stream()
                    .filter(scan ->
                        scan.ofTable().orElseThrow().table().equals(id)
                            && table.isWorthReadingAhead())
                    .toList(),
                epoch,
                micros,
                finished,
                roomBytes));
    advance();
  }

  /** A table's rows have been handed out in an epoch. The rest of this turn may want them again. */
  void handedOut(RelationId id, long epoch) {
    turns.submit(() -> {
      tables.forEach((other, table) -> {
        if (other.equals(id)) {
          table.builds().readAheads().forEach(ahead -> ahead.dropPassed(epoch));
        }
      });
      advance();
    });
  }

  private void advance() {
    if (scans.isEmpty()) {
      reports = List.of();
      return;
    }
    List<ReadAheadReport> all = new ArrayList<>();
    tables.forEach((_, table) -> {
      for (BuildReadAhead ahead : table.builds().readAheads()) {
        ahead.report().ifPresent(all::add);
        ahead.nextJob().ifPresent(this::start);
      }
    });
    reports = all;
  }

  private void start(Supplier<Runnable> job) {
    turns.inSpareTime(() -> {
      Runnable result = job.get();
      return () -> {
        result.run();
        advance();
      };
    });
  }
}
