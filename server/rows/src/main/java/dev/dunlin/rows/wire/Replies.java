package dev.dunlin.rows.wire;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;

/** What a session tells its client, in whichever protocol that speaks. */
public interface Replies {
  /** Called as a subscription opens, with the relation that its name has turned out to mean. */
  default void subscribed(Relation relation) {}

  void rowDescription(List<Field> fields, Formats formats);

  void dataRow(List<Field> fields, Formats formats, ZoneId zone, Batch rows, int row);

  void commandComplete(String tag);

  void error(SqlException error);

  void warning(SqlException warning);

  void notice(String text);

  /** False if the client gets all replies only at the end, when a notice of progress is no news. */
  default boolean showsProgress() {
    return true;
  }

  /** Called after each row. */
  void flushIfFull() throws IOException;

  /** Called before the session waits for more to say. */
  void flush() throws IOException;
}
