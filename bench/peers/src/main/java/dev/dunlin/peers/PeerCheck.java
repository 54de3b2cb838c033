package dev.dunlin.peers;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.check.Answer;
import dev.dunlin.bench.check.FinalAnswers;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.peers.flink.Sample;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How Flink's samples compare with what DuckDB computes from the same inputs. */
record PeerCheck(int queries, long rowsCompared, List<String> problems) {
  static PeerCheck of(Job job, long inputs, Map<String, Sample> samples, Path folder)
      throws SQLException {
    List<String> problems = new ArrayList<>();
    long rowsCompared = 0;
    try (FinalAnswers reference = new FinalAnswers(folder, job.schema())) {
      for (Iterator<TableRows> initial = job.initial().iterator(); initial.hasNext(); ) {
        reference.add(initial.next());
      }
      reference.addAll(inputs, job::inputs);
      for (StandingQuery query : job.checked()) {
        Answer expected = sample(reference, query);
        rowsCompared += expected.rows().size();
        expected
            .differenceOf(requireNonNull(samples.get(query.name())).rows())
            .ifPresent(problem -> problems.add(query.name() + ": " + problem));
      }
    }
    if (rowsCompared == 0) {
      problems.add("the sample has no rows, so nothing was checked");
    }
    return new PeerCheck(job.checked().size(), rowsCompared, problems);
  }

  private static Answer sample(FinalAnswers reference, StandingQuery query) throws SQLException {
    Answer rows =
        reference.of(
            """
            SELECT * FROM (%s)
            WHERE typeof(#1) NOT IN ('INTEGER', 'BIGINT') OR TRY_CAST(#1::TEXT AS BIGINT) %% %d IN (%d, %d)
            """
                .formatted(
                    query.select(), Sample.MODULUS, Sample.REMAINDER, Sample.PROBE_MERCHANT));
    rows.rows().forEach(row -> row.replaceAll(PeerCheck::toMillis));
    return rows;
  }

  private static @Nullable Object toMillis(@Nullable Object cell) {
    return cell instanceof LocalDateTime time ? time.truncatedTo(ChronoUnit.MILLIS) : cell;
  }
}
