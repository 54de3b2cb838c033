package dev.dunlin.plan.connect;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The sources and sinks at one position, the oldest first. They share one set of names. */
public record Connectors(List<Connector> all, int lastId) {
  public static final Connectors NONE = new Connectors(List.of(), 0);

  private static final int COUNT_MAX = 1000;
  private static final String DUPLICATE_OBJECT = "42710";
  private static final String UNDEFINED_OBJECT = "42704";

  public Optional<Connector> find(String name) {
    return all.stream().filter(connector -> connector.name().equals(name)).findFirst();
  }

  /** Whether an id is gone, as opposed to present or yet to be given. */
  public boolean isDropped(long id) {
    return id <= lastId && all.stream().noneMatch(connector -> connector.id() == id);
  }

  /** The connector, or an error for the client. */
  public Connector require(Connector.Kind kind, String name) {
    return find(name)
        .filter(connector -> connector.kind() == kind)
        .orElseThrow(() -> missing(kind, name));
  }

  /** Throws an error for the client if the change does not fit the catalog. */
  public Connectors after(ConnectorChange change, Catalog catalog) {
    return switch (change) {
      case ConnectorChange.Create create -> create(create, catalog);
      case ConnectorChange.Alter alter -> {
        if (require(alter.kind(), alter.name()).id() != alter.id()) {
          throw missing(alter.kind(), alter.name());
        }
        yield new Connectors(
            all.stream()
                .map(each -> each.id() == alter.id() ? each.with(alter.options()) : each)
                .toList(),
            lastId);
      }
      case ConnectorChange.Drop drop ->
          drop.ifExists() && find(drop.name()).isEmpty()
              ? this
              : without(require(drop.kind(), drop.name())::equals);
    };
  }

  public Connectors without(Predicate<Connector> goes) {
    return new Connectors(all.stream().filter(goes.negate()).toList(), lastId);
  }

  public void write(WireWriter out) {
    out.writeList(all, Connector::write).writeInt(lastId);
  }

  public static Connectors read(WireReader in) {
    return new Connectors(in.readList(Connector::read), in.readInt());
  }

  private Connectors create(ConnectorChange.Create create, Catalog catalog) {
    Optional<Connector> rival = find(create.name());
    if (rival.isPresent() && create.ifNotExists()) {
      return this;
    }
    if (rival.isPresent()) {
      throw new SqlException(DUPLICATE_OBJECT, rival.get() + " already exists");
    }
    if (all.size() >= COUNT_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "a cluster may have at most " + COUNT_MAX + " sources and sinks");
    }
    Connector given = create.connector();
    ConnectorTables.check(given, catalog);
    Connector numbered =
        new Connector(lastId + 1, given.kind(), given.name(), given.relation(), given.options());
    return new Connectors(Lists.concat(all, List.of(numbered)), numbered.id());
  }

  private static SqlException missing(Connector.Kind kind, String name) {
    return new SqlException(
        UNDEFINED_OBJECT, "%s \"%s\" does not exist".formatted(kind.word(), name));
  }
}
