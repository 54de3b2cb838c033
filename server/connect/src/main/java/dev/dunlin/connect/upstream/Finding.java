package dev.dunlin.connect.upstream;

import dev.dunlin.core.SqlException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A reason why a source's table could differ from the database's. Some are stored as JSON in a
 * source's options, so its components keep their names.
 *
 * @param check a {@link Check}, or a connector's setting
 * @param problem a clause, as an error's message is
 * @param remedy whole sentences
 */
public record Finding(String check, String problem, String remedy) {
  /** PostgreSQL's object_not_in_prerequisite_state. */
  private static final String NOT_READY = "55000";

  /** Refuses a statement or stalls a source, and says all that is wrong. */
  public static SqlException error(List<Finding> findings) {
    return error(findings, "");
  }

  /** The same, with a last sentence that begins with a space. */
  public static SqlException error(List<Finding> findings, String advice) {
    String others =
        findings.stream()
            .skip(1)
            .map(finding -> " Also, %s. %s".formatted(finding.problem, finding.remedy))
            .collect(Collectors.joining());
    return new SqlException(NOT_READY, findings.getFirst().problem)
        .withDetail(findings.getFirst().remedy + others + advice);
  }
}
