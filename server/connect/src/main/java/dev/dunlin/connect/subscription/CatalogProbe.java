package dev.dunlin.connect.subscription;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Tells whether any transaction that has been received may have changed the database's catalog.
 * Unlike the reading of a {@link Publication}, it is cheap enough to precede each commit.
 */
final class CatalogProbe {
  private static final String GIVEN =
      """
      WITH given AS MATERIALIZED (
        SELECT tables || ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types) AND typrelid <> 0) AS tables, types
        FROM (SELECT ?::oid[], ?::oid[]) parameters (tables, types))
      """;

  /** Any statement that alters a row of the catalog gives it another xmin. */
  private static final String DIGEST =
      GIVEN
          + """
          SELECT sum(hashtextextended(concat(tableoid, ctid, xmin), 0)), pg_current_snapshot() FROM given, LATERAL (
            SELECT tableoid, ctid, xmin FROM pg_class WHERE oid = ANY (tables)
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_attribute WHERE attrelid = ANY (tables) AND attnum > 0
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_inherits WHERE inhparent = ANY (tables)
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_constraint WHERE conrelid = ANY (tables)
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_enum WHERE enumtypid = ANY (types)
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_namespace
              WHERE oid IN (SELECT relnamespace FROM pg_class WHERE oid = ANY (tables))
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_publication
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_publication_rel WHERE prrelid = ANY (tables)
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_publication_namespace) catalog_rows\
          """;

  /**
   * A transaction that queries do not see yet still has its locks, which show what it has altered.
   */
  private static final String ALTERING =
      GIVEN
          + """
          , held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
          SELECT DISTINCT own.transactionid FROM given, held own JOIN held other USING (virtualtransaction)
          WHERE own.transactionid = ANY (?::xid[]) AND (other.classid = 'pg_publication'::regclass
            OR other.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
              AND (other.relation = ANY (tables) OR other.objid = ANY (types)))\
          """;

  private final PublisherSession session;
  private final List<Integer> transactions = new ArrayList<>();
  private String digest = "";

  CatalogProbe(PublisherSession session) {
    this.session = session;
  }

  void noteTransaction(int id) {
    transactions.add(id);
  }

  /**
   * Whether the catalog of these tables and types differs from that of the last call. Afterwards,
   * queries see all that the noted transactions have done to it.
   */
  boolean findsChange(Collection<Long> tables, Collection<Long> types) throws SQLException {
    String tableOids = PublisherSession.array(tables);
    String typeOids = PublisherSession.array(types);
    List<String> now =
        Publisher.query(session.connection(), DIGEST, tableOids, typeOids).getFirst();
    Visibility seen = Visibility.parse(now.get(1));
    List<Integer> unseen = transactions.stream().filter(id -> !seen.sees(id)).toList();
    if (!unseen.isEmpty()) {
      List<Integer> altering =
          Publisher.query(
                  session.connection(),
                  ALTERING,
                  tableOids,
                  typeOids,
                  PublisherSession.array(unseen))
              .stream()
              .map(row -> Integer.parseUnsignedInt(row.getFirst()))
              .toList();
      if (!altering.isEmpty()) {
        session.awaitVisible(altering);
      }
      // One that had no locks left has become visible since the first query.
      now = Publisher.query(session.connection(), DIGEST, tableOids, typeOids).getFirst();
    }
    transactions.clear();
    boolean differs = !digest.equals(now.getFirst());
    digest = now.getFirst();
    return differs;
  }

  boolean isDue() {
    return !transactions.isEmpty();
  }
}
