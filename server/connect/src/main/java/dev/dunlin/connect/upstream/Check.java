package dev.dunlin.connect.upstream;

import java.util.Locale;

/** What a source makes sure of. The option {@code unchecked} may name some, in lower case. */
public enum Check {
  /** All of the connector's settings, and its state. */
  CONNECTOR,
  /** All that the database's catalog tells. */
  DATABASE,
  KEY,
  REPLICA_IDENTITY,
  COLUMNS,
  PARTITIONS,
  PUBLICATION,
  ARRAYS,
  PLACEHOLDERS,
  /** That a comparison finds no row which differs from the database's. */
  ROWS,
  /** That all events are of one table, and that repeated ones do no harm. */
  EVENTS,
  /** That no version holds a part of the database's transaction. */
  TRANSACTIONS;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Finding found(String problem, String remedy) {
    return new Finding(word(), problem, remedy);
  }
}
