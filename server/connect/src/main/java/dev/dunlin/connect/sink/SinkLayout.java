package dev.dunlin.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.List;
import java.util.UUID;

/**
 * The columns, types and key under which a sink delivers its relation. All kinds of sink keep one
 * rule. A writer resumes only if the {@link #name} that is saved with its position is today's, and
 * otherwise delivers a snapshot. It calls {@link #check} for all changes before it delivers them.
 */
public final class SinkLayout {
  /** The writer must start again, and deliver nothing more under its layout. */
  public static final class Changed extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Changed() {
      super(null, null, false, false);
    }
  }

  private SinkLayout() {}

  /**
   * It differs if rows that no change has touched would be delivered differently. Dropped columns
   * count, since a new column may have the name of one. A greater length or precision does not.
   */
  public static String name(Connector sink, Relation relation) {
    List<String> columns = relation.fields().stream().map(SinkLayout::describe).toList();
    Object ownKey = sink.option(Option.KEY).map(_ -> SinkKeys.of(sink, relation)).orElse(null);
    String all = columns + "\0" + relation.key().orElse(null) + "\0" + ownKey;
    return UUID.nameUUIDFromBytes(all.getBytes(UTF_8)).toString();
  }

  /**
   * Call with the catalog as it is after some changes were taken, which is no older than they are.
   * A subscription may carry on with the columns that it began with, so it does not tell.
   */
  public static void check(Connector sink, Relation delivered, Catalog catalog) {
    if (catalog.connectors().isDropped(sink.id())) {
      // The changes may be those of the very commit that has dropped it.
      throw new Changed();
    }
    // If a view has given way to another origin, its subscription ends after its last version.
    Relation now = catalog.findByOrigin(delivered.origin()).orElse(delivered);
    if (!now.fields().equals(delivered.fields()) || !now.key().equals(delivered.key())) {
      throw new Changed();
    }
  }

  private static String describe(Field field) {
    return String.join(
        "\0",
        field.name(),
        field.type().sqlName(),
        Integer.toString(field.type().element().scale()));
  }
}
