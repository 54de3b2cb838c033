package dev.dunlin.connect.subscription;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.User;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.transaction.Commit;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.syntax.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Does what a statement on a subscription needs in the database and here, before and after it is
 * logged.
 */
public final class SubscriptionStatements implements AutoCloseable {
  private final Database database;
  private final Catalog catalog;
  private final long author;
  private final Commit.Waiting waiting;
  private @Nullable DraftSlot draft;

  /** The caller has checked that the author may make this node connect out. */
  public SubscriptionStatements(
      Database database, Catalog catalog, long author, Commit.Waiting waiting) {
    this.database = database;
    this.catalog = catalog;
    this.author = author;
    this.waiting = waiting;
  }

  /** Blocks. Gives the change with what it has found out. */
  public ConnectorChange prepare(ConnectorChange given) {
    ConnectorChange change = withConnectionParts(given);
    Connectors after = catalog.connectors().after(change, catalog);
    Optional<Connector> before = catalog.connectors().find(change.name());
    try {
      return switch (change) {
        case ConnectorChange.Create create ->
            before.isPresent()
                ? change
                : new ConnectorChange.Create(
                    create.connector().with(start(create.connector())), create.ifNotExists());
        case ConnectorChange.Alter alter -> alter(alter, after.require(alter.kind(), alter.name()));
        case ConnectorChange.Drop _ -> {
          before.ifPresent(subscription -> {
            // A refresh may be making the next slot, or have failed before it was logged.
            dropSlot(subscription.with(Map.of(Option.SLOT, nextSlot(subscription))));
            dropSlot(subscription);
          });
          yield change;
        }
      };
    } catch (SQLException failure) {
      throw Stalls.of(failure);
    }
  }

  /**
   * Keeps the new slot if a subscription has it now. The statement's outcome does not tell: it may
   * be unknown, or the same statement may have succeeded on another node.
   */
  @Override
  public void close() {
    try (DraftSlot made = draft) {
      if (made != null
          && waiting.outcome(database.confirmCatalog()).connectors().all().stream()
              .anyMatch(each -> each.option(Option.SLOT).equals(Optional.of(made.slot)))) {
        made.keep();
      }
    } catch (SQLException failure) {
      throw Stalls.of(failure);
    }
  }

  private static ConnectorChange withConnectionParts(ConnectorChange change) {
    return switch (change) {
      case ConnectorChange.Create create ->
          new ConnectorChange.Create(
              create.connector().with(withConnectionParts(create.connector().options())),
              create.ifNotExists());
      case ConnectorChange.Alter alter ->
          new ConnectorChange.Alter(
              alter.kind(), alter.name(), alter.id(), withConnectionParts(alter.options()));
      case ConnectorChange.Drop _ -> change;
    };
  }

  private static Map<Option, String> withConnectionParts(Map<Option, String> options) {
    Map<Option, String> all = new TreeMap<>(options);
    Optional.ofNullable(options.get(Option.CONNECTION_STRING))
        .ifPresent(text -> all.putAll(ConnectionString.options(text)));
    return all;
  }

  private ConnectorChange alter(ConnectorChange.Alter alter, Connector altered)
      throws SQLException {
    Map<Option, String> options = new TreeMap<>(alter.options());
    if (options.remove(Option.REFRESH) != null) {
      options.putAll(start(altered));
    } else if (options.containsKey(Option.DATABASE)
        || options.containsKey(Option.DATABASE_SSL_CA)) {
      new Publisher(altered).connectForReplication().close();
    }
    return new ConnectorChange.Alter(alter.kind(), alter.name(), alter.id(), options);
  }

  /** Makes the missing tables, and a new slot. A reader that has no position in it copies all. */
  private Map<Option, String> start(Connector subscription) throws SQLException {
    Publisher publisher = new Publisher(subscription);
    List<PublishedTable> published;
    try (Connection connection = publisher.connect()) {
      published = Publication.read(connection, subscription, _ -> true).tables();
      for (PublishedTable table : published) {
        // It fails for want of a grant, or if row security would hide rows.
        Publisher.execute(connection, "SELECT FROM %s LIMIT 0".formatted(table.qualifiedName()));
      }
    }
    if (published.isEmpty()) {
      throw Stalls.of("the publication has no tables", "Add those to follow.");
    }
    List<Relation.Table> missing = new ArrayList<>();
    for (PublishedTable table : published) {
      Optional<Relation> found = catalog.find(table.name());
      Relation.Table local = found.isPresent() ? target(subscription, found.get()) : bind(table);
      table.checkFits(local);
      if (found.isEmpty()) {
        missing.add(local);
      }
    }
    List<String> names = published.stream().map(PublishedTable::name).toList();
    missing.addAll(stateTableIfMissing(subscription, names));
    Map<Option, String> learned =
        Map.of(
            Option.TABLES,
            String.join(Connector.TABLE_SEPARATOR, names),
            Option.SLOT,
            nextSlot(subscription),
            Option.KEEP_SLOT,
            "",
            Option.PAST_FAULT,
            "");
    draft = new DraftSlot(subscription.with(learned));
    for (String schema : published.stream().map(PublishedTable::schema).distinct().toList()) {
      if (!catalog.access().schemas().has(schema)) {
        AccessChange create = new AccessChange.CreateSchema(schema, User.ADMIN.name(), true);
        var _ = waiting.outcome(database.define(new Definition.ChangeAccess(create), author));
      }
    }
    for (Relation.Table table : missing) {
      // The same statement may run on another node, and has the same slot.
      var _ = waiting.outcome(database.define(new Definition.Create(table, true), author));
    }
    if (subscription.option(Option.SLOT).isPresent()) {
      dropSlot(subscription);
    }
    return learned;
  }

  /** A repeat of the statement gets the same name, and so leaves no slot behind. */
  private String nextSlot(Connector subscription) {
    long cluster = database.status().roster().cluster();
    String origin =
        subscription
            .option(Option.SLOT)
            .orElse(subscription.name() + " " + catalog.connectors().lastId());
    return "dunlin_%016x".formatted(Hashing.combine(cluster, Hashing.word(origin)));
  }

  private Relation.Table target(Connector subscription, Relation found) {
    if (!(found instanceof Relation.Table table)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table".formatted(found.name()));
    }
    if (!subscription.tables().contains(table.name())) {
      Query any = new Query(table.scan(), table.fields(), List.of(), 0, 1);
      Database.Answer answer = waiting.outcome(database.read(any, 0, false));
      if (answer.stale() || !answer.rows().isEmpty()) {
        throw Stalls.of(
            "the table \"%s\" is not empty".formatted(table.name()),
            "The subscription would replace its rows. Truncate it first.");
      }
      ConnectorTables.checkHasNoFeeder(table.name(), catalog);
    }
    return table;
  }

  private Relation.Table bind(PublishedTable table) {
    String sql = table.createStatement();
    try {
      Statement.Define define =
          (Statement.Define) Binder.bind(Sql.parse(sql).getFirst(), BindContext.of(catalog));
      return ((Relation.Table) ((Definition.Create) define.definition()).relation())
          .named(table.name());
    } catch (SqlException error) {
      // Its position is in a text that the client has not sent.
      throw new SqlException(error.state(), error.getMessage())
          .withDetail(
              "Create the table here first, with TEXT for that column. This failed: " + sql);
    }
  }

  /** An earlier subscription of this name may have left it. */
  private List<Relation.Table> stateTableIfMissing(Connector subscription, List<String> targets) {
    Relation.Table wanted = ConnectorTables.state(subscription);
    Optional<Relation> found = catalog.find(wanted.name());
    if (targets.contains(wanted.name())
        || found
            .filter(other ->
                !(other instanceof Relation.Table table && table.equals(wanted.withId(table.id()))))
            .isPresent()) {
      throw Violations.exists(wanted.name())
          .withDetail("The subscription needs that name for the table with its position.");
    }
    return found.isPresent() ? List.of() : List.of(wanted);
  }

  private static void dropSlot(Connector subscription) {
    if (!subscription.option(Option.KEEP_SLOT).orElse("false").equals("false")) {
      return;
    }
    Publisher publisher = new Publisher(subscription);
    try (Connection connection = publisher.connect()) {
      DraftSlot.dropAll(subscription, connection);
      publisher.dropSlot(connection);
    } catch (SQLException failure) {
      throw new SqlException(
              SqlState.CONNECTION_FAILURE,
              "could not drop the replication slot " + publisher.slot())
          .withDetail(
              "%s To go on and drop the slot yourself, run ALTER SUBSCRIPTION %s SET (keep_slot = 'true')."
                  .formatted(failure.getMessage(), Names.quoteIfNeeded(subscription.name())));
    }
  }
}
