package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Query;
import dev.dunlin.core.ChangeOp;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Subscribes through COPY, and every few seconds leaves its node and resumes on another. */
final class SqlFollower extends Follower {
  private static final int STAY_MICROS_MAX = 8_000_000;

  /** The version, the query version and the op come before a row's cells. */
  private static final int LABELS = 3;

  private final Session session;
  private final Random random;

  SqlFollower(Stage stage, String name, Query query, Random random) {
    super(stage, name, query);
    this.random = random;
    session = new Session(stage, name, random);
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      try (session) {
        follow();
      } catch (SQLException e) {
        session.failed("subscribe", e);
        if (!Outcome.isPassing(Session.state(e))) {
          stage.recorder.breach(
              Promise.NO_GAP_OR_REPEAT,
              name + " could not go on after version " + version() + ": " + e.getMessage());
          return;
        }
      }
    }
  }

  private void follow() throws SQLException, InterruptedException {
    CopyOut copy =
        session
            .open()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SUBSCRIBE %s%s) TO STDOUT"
                    .formatted(query.sqlName(), version() == NOTHING ? "" : " AFTER " + version()));
    long leave = stage.recorder.now() + random.nextInt(STAY_MICROS_MAX);
    List<String[]> lines = new ArrayList<>();
    while (stage.recorder.now() < leave) {
      byte[] line = copy.readFromCopy();
      if (line == null) {
        throw new SQLException("the subscription ended without an error");
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      String[] fields = new String(line, StandardCharsets.UTF_8).strip().split("\t", -1);
      lines.add(fields);
      if (fields[2].equals("progress")) {
        deliver(lines);
        lines.clear();
      }
    }
  }

  /** Each run of lines with the same labels is one version. */
  private void deliver(List<String[]> lines) {
    List<ChangeOp> ops = new ArrayList<>();
    List<List<Long>> rows = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String[] line = lines.get(i);
      if (!line[2].equals("progress")) {
        ops.add(ChangeOp.valueOf(line[2].toUpperCase(Locale.ROOT)));
        rows.add(
            Arrays.stream(line)
                .skip(LABELS)
                .map(cell -> cell.equals("\\N") ? Query.NULL : Long.parseLong(cell))
                .toList());
      }
      if (i + 1 == lines.size() || !Arrays.equals(line, 0, 2, lines.get(i + 1), 0, 2)) {
        long lineVersion = Long.parseLong(line[0]);
        // Progress may name the same version again.
        if (!rows.isEmpty() || lineVersion != version()) {
          received(lineVersion, Long.parseLong(line[1]), List.copyOf(ops), List.copyOf(rows));
        }
        ops.clear();
        rows.clear();
      }
    }
  }
}
