package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * An empty hidden table that exists while a restore is unfinished. Its column is named after the
 * backup. Until it goes, the restored tables have hidden names too, and no other definition is
 * accepted.
 */
public final class RestoreMarker {
  /** The SQLSTATE of a step or a statement that does not fit the state of a restore. */
  public static final String WRONG_STATE = "55006";

  /** No run of a node has the number 0. */
  private static final String PREFIX = new StagedName(0, 0).text();

  private static final String NAME = PREFIX + " marks a restore";

  private RestoreMarker() {}

  public static Relation.Table tableFor(long backup, RelationId id) {
    return new Relation.Table(
        id,
        NAME,
        List.of(new Field(nameOf(backup), Type.BIGINT, false)),
        List.of(0),
        List.of(new Expr.Literal(Type.BIGINT, null)));
  }

  /** A table as it is while its rows load. It has no retention, so a block can be loaded again. */
  public static Relation.Table hidden(Relation.Table table) {
    return table
        .named(PREFIX + " is restored as number " + table.id().number())
        .with(table.options().withRetention(Optional.empty()));
  }

  public static Optional<Relation> in(Catalog catalog) {
    return catalog.find(NAME);
  }

  /** Throws an error for the client unless this backup is being restored. */
  public static void requireRestoring(long backup, Catalog catalog) {
    Relation marker =
        in(catalog)
            .orElseThrow(() -> new SqlException(WRONG_STATE, "no restore is under way any more"));
    if (!backupOf(marker).equals(nameOf(backup))) {
      throw unfinished(marker);
    }
  }

  /** Throws an error for the client while any backup is being restored. */
  public static void requireNone(Catalog catalog) {
    Optional<Relation> marker = in(catalog);
    if (marker.isPresent()) {
      throw unfinished(marker.get());
    }
  }

  /** A backup's id as users see it. */
  public static String nameOf(long backup) {
    return HexFormat.of().toHexDigits(backup);
  }

  private static String backupOf(Relation marker) {
    return marker.fields().getFirst().name();
  }

  private static SqlException unfinished(Relation marker) {
    return new SqlException(
            WRONG_STATE,
            "this cluster holds an unfinished restore of backup %s".formatted(backupOf(marker)))
        .withDetail(
            "If that has been cut off, run dunlin restore with the same backup again, or start a new cluster.");
  }
}
