package dev.dunlin.connect.upstream;

import dev.dunlin.plan.Relation;
import dev.dunlin.rows.json.FieldNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What PostgreSQL's catalog says of a table at one moment. Any user who may connect can read it.
 *
 * @param name as SQL would have it, with its schema
 * @param hasChildTables whether others inherit from it, apart from partitions
 * @param namedBy the transaction that last changed its name, schema or owner
 * @param key the columns of its primary key, if it has one
 * @param otherKeys a stamp for each other unique index, which changes when that becomes the replica
 *     identity
 * @param members the table itself, and its partitions at all depths
 * @param publications those that send its changes under its own name
 */
public record UpstreamTable(
    long oid,
    String name,
    boolean isPartitioned,
    boolean hasChildTables,
    long namedBy,
    List<Column> columns,
    List<String> key,
    boolean isKeyDeferrable,
    List<String> otherKeys,
    List<Member> members,
    List<Publication> publications) {
  /**
   * A column that has not been dropped.
   *
   * @param changedBy the transaction that last changed its definition
   * @param type its name in {@code pg_type}
   * @param baseType the same for what lies beneath any domains and arrays
   * @param fill what the rows that were there got when it was added, if that took no rewrite
   * @param labels those of its type, if that is an enum
   */
  public record Column(
      String name,
      int number,
      long changedBy,
      String type,
      long typeOid,
      int typeModifier,
      String baseType,
      int baseModifier,
      boolean isArray,
      boolean isGenerated,
      @Nullable String fill,
      List<String> labels) {
    /** Its place in the table that follows this one, if that has it. */
    public OptionalInt placeIn(Relation.Table local) {
      return IntStream.range(0, local.fields().size())
          .filter(c -> isNamed(name, local.fields().get(c).name()))
          .findFirst();
    }
  }

  /**
   * The table or one of its partitions.
   *
   * @param identity its replica identity: {@code full}, {@code key}, {@code index} or {@code
   *     nothing}
   * @param file the number of the file with its rows, which a truncate or rewrite changes, or 0
   * @param changedBy the transaction that last changed its definition or its file
   * @param linkedBy the transaction that made it a partition, or 0
   * @param wasAttachedWithRows whether it became a partition after it was made, and is not empty
   */
  public record Member(
      long oid,
      String name,
      String identity,
      long file,
      long changedBy,
      long linkedBy,
      boolean isUnlogged,
      boolean wasAttachedWithRows) {}

  /**
   * What a publication sends of the table.
   *
   * @param stamp changes when its settings do, and when the table is added to it again
   * @param sendsAll whether it has inserts, updates, deletes and truncates, with no row filter
   * @param columns those that it sends
   */
  public record Publication(String name, String stamp, boolean sendsAll, List<String> columns) {}

  private static final String QUERY = resource("table.sql");

  /** Empty if there is no such table. It leaves the connection in a transaction. */
  public static Optional<UpstreamTable> read(Connection connection, String schema, String table)
      throws SQLException {
    beginCatalogRead(connection);
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setString(1, schema);
      query.setString(2, table);
      try (ResultSet rows = query.executeQuery()) {
        return rows.next()
            ? Optional.of(JsonMapper.shared().readValue(rows.getString(1), UpstreamTable.class))
            : Optional.empty();
      }
    }
  }

  /** A query must not wait long behind a migration, nor run a function of the database's users. */
  static void beginCatalogRead(Connection connection) throws SQLException {
    if (connection.getAutoCommit()) {
      connection.setAutoCommit(false);
      connection.setReadOnly(true);
    }
    try (Statement settings = connection.createStatement()) {
      settings.execute(
          "SET LOCAL statement_timeout = '5s'; SET LOCAL search_path = pg_catalog; SET LOCAL jit = off");
    }
  }

  /** As if no other publication had it. */
  public UpstreamTable onlyIn(String publication) {
    List<Publication> own =
        publications.stream().filter(each -> each.name().equals(publication)).toList();
    return new UpstreamTable(
        oid,
        name,
        isPartitioned,
        hasChildTables,
        namedBy,
        columns,
        key,
        isKeyDeferrable,
        otherKeys,
        members,
        own);
  }

  /** Whether a column of the database goes to the one with the local name. */
  static boolean isNamed(String name, String localName) {
    return FieldNames.fold(name).equals(FieldNames.fold(localName));
  }

  public List<Column> columnsFollowedBy(Relation.Table local) {
    return columns.stream().filter(column -> column.placeIn(local).isPresent()).toList();
  }

  static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(UpstreamTable.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
