package dev.dunlin.connect.sink;

import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.Destination;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.transaction.Commit;
import dev.dunlin.sql.syntax.Names;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Does what a statement on a sink needs at its destination and here, before it is logged. */
public final class SinkStatements {
  private SinkStatements() {}

  /** For a destination other than Kafka. It blocks, and throws an error for the client. */
  public static void checkDestination(Connector sink, boolean isNew, Catalog catalog) {
    Relation relation = catalog.find(sink.relation()).orElseThrow(Violations::dropped);
    Destination destination = Destination.of(sink.options());
    if (destination == Destination.WEBHOOK) {
      WebhookSink.check(sink, relation);
    } else if (destination == Destination.POSTGRESQL && (isNew || !sink.isPaused())) {
      PostgresSink.prepare(sink, relation, isNew);
    }
  }

  /**
   * Gives a new webhook its layout, and a new sink that skips its snapshot the version after which
   * it starts. An accepted gap gets the version at which it ends.
   */
  public static ConnectorChange withStart(
      ConnectorChange change, Database database, Catalog catalog, Commit.Waiting waiting) {
    if (change instanceof ConnectorChange.Alter alter
        && alter.options().containsKey(Option.ACCEPT_GAP)) {
      Map<Option, String> options = new EnumMap<>(alter.options());
      long takeover =
          SinkStart.takeoverVersion(catalog.connectors().require(alter.kind(), alter.name()));
      options.put(
          Option.ACCEPT_GAP, Long.toString(Math.max(database.status().version(), takeover)));
      return new ConnectorChange.Alter(alter.kind(), alter.name(), alter.id(), options);
    }
    if (!(change instanceof ConnectorChange.Create(Connector sink, boolean ifNotExists))
        || sink.kind() != Connector.Kind.SINK) {
      return change;
    }
    Relation relation = catalog.find(sink.relation()).orElseThrow(Violations::dropped);
    Map<Option, String> learned = new EnumMap<>(Option.class);
    if (Destination.of(sink.options()) == Destination.WEBHOOK) {
      learned.putAll(
          new WebhookLayout(SinkLayout.name(sink, relation), 0)
              .asOptions(WebhookHistory.name(sink, database)));
    }
    if (sink.option(Option.SNAPSHOT).equals(Optional.of("false"))) {
      if (database.catalog().committed().find(relation.id()).isEmpty()) {
        throw Option.SNAPSHOT.invalid("Commit the relation first.");
      }
      learned.put(Option.START_VERSION, Long.toString(newestVersion(relation, database, waiting)));
    }
    return new ConnectorChange.Create(sink.with(learned), ifNotExists);
  }

  /**
   * To have subscribed makes the shards keep the changes from there on, so none is missed while a
   * writer starts.
   */
  static long newestVersion(Relation relation, Database database, Commit.Waiting waiting) {
    try (Subscription probe = database.subscribe(relation, OptionalLong.empty(), false, 0)) {
      Changes first = waiting.outcome(probe.next());
      while (!first.complete()) {
        first = waiting.outcome(probe.next());
      }
      return first.version();
    }
  }

  /** It is 0 for a sink that starts with a snapshot. */
  public static long startVersion(Connector sink) {
    return sink.option(Option.START_VERSION).map(Long::parseLong).orElse(0L);
  }

  /**
   * The version whose snapshot a sink must deliver next, if it wants each change and has had all of
   * its view's old columns. A later snapshot would lack the rows that came in that very version,
   * and have gone since.
   */
  public static OptionalLong owedSwitch(long after, Relation relation, SinkHost host) {
    return maySkip(host.connector(), after)
        ? OptionalLong.empty()
        : switchRightAfter(after, relation, host);
  }

  /** Whether a snapshot may take the place of the changes after this version. */
  public static boolean maySkip(Connector sink, long after) {
    return startVersion(sink) == 0 || after <= acceptedGapEnd(sink);
  }

  /** It is 0 if no gap has been accepted. */
  public static long acceptedGapEnd(Connector sink) {
    return sink.option(Option.ACCEPT_GAP).map(Long::parseLong).orElse(0L);
  }

  /** The version in which a view got its columns, if that is the next after {@code version}. */
  static OptionalLong switchRightAfter(long version, Relation relation, SinkHost host) {
    Catalog catalog = host.database().catalog().committed();
    Relation live = catalog.findByOrigin(relation.origin()).orElseThrow(SinkLayout.Changed::new);
    QueryVersions versions = catalog.queryVersions(live);
    long next = catalog.numbering().firstEpochFrom(version + 1);
    return versions.at(next).origin().equals(live.origin())
            && !versions.at(next - 1).origin().equals(live.origin())
        ? OptionalLong.of(catalog.numbering().versionOf(next))
        : OptionalLong.empty();
  }

  /**
   * Whether a resume has failed for good. Besides a gap or other columns, the changes may hold a
   * suspension that is over, or a version too large to fetch. A sink that asked for no snapshot is
   * there for each change, so for it this throws until the gap is accepted.
   */
  public static boolean needsSnapshot(
      SqlException error, SinkHost host, Relation relation, long after) {
    boolean isGap =
        error.state().equals(SqlState.VERSION_TOO_OLD)
            || (error.state().equals(SqlState.DATATYPE_MISMATCH)
                && switchRightAfter(after, relation, host).isEmpty());
    if (isGap) {
      checkMaySkip(
          host.connector(),
          after,
          new SqlException(
              error.state(), "the changes after version %d are no longer kept".formatted(after)));
    }
    if (List.of(SqlState.SUSPENDED, SqlState.LIMIT_EXCEEDED).contains(error.state())) {
      checkMaySkip(host.connector(), after, error);
      return true;
    }
    return isGap || error.state().equals(SqlState.DATATYPE_MISMATCH);
  }

  /** Throws the reason, with advice, unless the sink may go on from a snapshot by itself. */
  static void checkMaySkip(Connector sink, long after, SqlException reason) {
    if (!maySkip(sink, after)) {
      throw withGapAdvice(reason, sink);
    }
  }

  public static SqlException withGapAdvice(SqlException reason, Connector sink) {
    return reason.withDetail(
        "%s To go on from a snapshot, run ALTER SINK %s SET (accept_gap = 'true')."
            .formatted(reason.detail(), Names.quoteIfNeeded(sink.name()))
            .strip());
  }
}
