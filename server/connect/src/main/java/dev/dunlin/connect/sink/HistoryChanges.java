package dev.dunlin.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.connect.sink.HistoryCommit.Entry;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RowBytes;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.json.JsonCells;
import dev.dunlin.rows.json.JsonRow;
import java.io.StringWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/**
 * Turns one delivery into rows of a history. A subscription has no old rows, so those come from the
 * state table. That also turns a snapshot into just its difference from what has been recorded.
 */
final class HistoryChanges {
  /** Changes wait until their keys are worth a read. */
  private static final long WAITING_BYTES_MAX = 1 << 20;

  /** One keyless row may have millions of copies. */
  private static final int WAITING_REMOVALS_MAX = 8192;

  /** Rows in error show none of their cells, so all count as copies of one entry with no row. */
  private static final String ERRORS = "errors";

  private record Stamp(long version, int queryVersion, VersionTimes.Time time) {}

  private record Change(
      Stamp stamp,
      ChangeCause cause,
      ChangeOp op,
      String id,
      @Nullable String key,
      @Nullable String row,
      boolean isOfSnapshot) {}

  private final Relation view;
  private final HistoryCommit commit;
  private final VersionTimes times;
  private final List<Integer> allColumns;
  private final MessageDigest digest;
  private final List<Change> waiting = new ArrayList<>();
  private long waitingBytes;
  private BatchBuilder recorded;
  private @Nullable Stamp lastStamp;
  private long numberedVersion;
  private long number;

  HistoryChanges(Relation view, HistoryCommit commit, VersionTimes times) {
    this.view = view;
    this.commit = commit;
    this.times = times;
    allColumns = IntStream.range(0, view.fields().size()).boxed().toList();
    recorded = new BatchBuilder(commit.history.types(), 0);
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** Says that the changes since a version are missing before this snapshot. */
  void addGap(Changes snapshot, long after) {
    String since = "{\"version\":%d}".formatted(after);
    record(stampOf(snapshot), ChangeCause.SNAPSHOT, "gap", null, since, null);
  }

  /** {@code snapshotCause} is present if they are a part of a snapshot. */
  void add(Changes changes, Optional<ChangeCause> snapshotCause) {
    Batch rows = changes.rows();
    for (int from = 0, to; from < rows.size(); from = to) {
      to = RowBytes.endOfRun(rows, from, WAITING_BYTES_MAX);
      for (int row = from; row < to; row++) {
        waiting.add(changeAt(changes, row, snapshotCause));
      }
      waitingBytes += RowBytes.of(rows.slice(from, to));
      if (waitingBytes >= WAITING_BYTES_MAX) {
        flush();
      }
    }
  }

  /** Call after the last part, with the first. It gives the last change's time. */
  long finish(Changes first, Optional<ChangeCause> snapshotCause) {
    flush();
    snapshotCause.ifPresent(cause ->
        commit.forEachEntry(entries -> {
          entries.forEach(entry -> removeUnseen(entry, stampOf(first), cause));
          flush();
        }));
    return times.lastMicros();
  }

  private void removeUnseen(Entry entry, Stamp snapshot, ChangeCause cause) {
    long seen = entry.seenVersion == snapshot.version() ? entry.seenCopies : 0;
    ChangeOp op = entry.row == null ? ChangeOp.CLEAR : ChangeOp.DELETE;
    for (long copy = seen; copy < entry.copies; copy++) {
      waiting.add(new Change(snapshot, cause, op, entry.id, entry.key, entry.row, false));
      if (waiting.size() >= WAITING_REMOVALS_MAX) {
        flush();
      }
    }
  }

  private Stamp stampOf(Changes changes) {
    if (lastStamp == null || lastStamp.version() != changes.version()) {
      lastStamp = new Stamp(changes.version(), changes.queryVersion(), times.of(changes.version()));
    }
    return lastStamp;
  }

  private Change changeAt(Changes changes, int place, Optional<ChangeCause> snapshotCause) {
    ChangeOp op = changes.ops().get(place);
    ChangeCause cause = snapshotCause.orElse(changes.causes().get(place));
    if (op == ChangeOp.ERROR || op == ChangeOp.CLEAR) {
      return new Change(stampOf(changes), cause, op, ERRORS, null, null, snapshotCause.isPresent());
    }
    String row = json(changes.rows(), place, allColumns);
    String key = view.key().map(columns -> json(changes.rows(), place, columns)).orElse(null);
    // A keyless row must not be taken for the key of a later query version.
    byte[] hash = digest.digest((key == null ? "row" + row : key).getBytes(UTF_8));
    String id = Base64.getEncoder().encodeToString(hash);
    return new Change(stampOf(changes), cause, op, id, key, row, snapshotCause.isPresent());
  }

  private String json(Batch rows, int row, List<Integer> columns) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = JsonRow.JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject();
      for (int c : columns) {
        JsonCells.writeField(view.fields().get(c), rows.column(c).cell(row), ZoneOffset.UTC, json);
      }
      json.writeEndObject();
    }
    return text.toString();
  }

  private void flush() {
    Map<String, Entry> entries = commit.take(waiting.stream().map(Change::id).distinct().toList());
    for (Change change : waiting) {
      apply(change, entries.computeIfAbsent(change.id(), id -> new Entry(id, change.key())));
    }
    commit.put(entries.values().stream().filter(entry -> entry.copies > 0).toList());
    commit.append(recorded.build());
    recorded = new BatchBuilder(commit.history.types(), 0);
    waiting.clear();
    waitingBytes = 0;
  }

  private void apply(Change change, Entry entry) {
    if (change.op().removes()) {
      entry.copies--;
      record(change, change.op(), entry.row, null);
      return;
    }
    if (change.isOfSnapshot()) {
      long version = change.stamp().version();
      entry.seenCopies = entry.seenVersion == version ? entry.seenCopies + 1 : 1;
      entry.seenVersion = version;
    }
    boolean isRecorded =
        change.isOfSnapshot()
            ? entry.seenCopies <= entry.copies
            : change.key() != null && entry.copies > 0;
    if (!isRecorded) {
      entry.copies++;
      record(change, change.row() == null ? ChangeOp.ERROR : ChangeOp.INSERT, null, change.row());
    } else if (!Objects.equals(entry.row, change.row())) {
      record(change, ChangeOp.REPLACE, entry.row, change.row());
    }
    entry.row = change.row();
  }

  private void record(Change change, ChangeOp op, @Nullable String old, @Nullable String next) {
    String word = op.name().toLowerCase(Locale.ROOT);
    record(change.stamp(), change.cause(), word, change.key(), old, next);
  }

  private void record(
      Stamp stamp,
      ChangeCause cause,
      String op,
      @Nullable String key,
      @Nullable String old,
      @Nullable String next) {
    number = stamp.version() == numberedVersion ? number + 1 : 1;
    numberedVersion = stamp.version();
    recorded.add(
        1,
        stamp.version(),
        number,
        stamp.time().micros(),
        stamp.time().isLate() ? 1L : 0L,
        (long) stamp.queryVersion(),
        cause.text(),
        op,
        key,
        old,
        next);
  }
}
