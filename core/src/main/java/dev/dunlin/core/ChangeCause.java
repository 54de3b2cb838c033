package dev.dunlin.core;

import java.util.Locale;

/** Why a row of a subscription is sent. */
public enum ChangeCause {
  /** It is part of a snapshot, which says nothing of how the row came to be. */
  SNAPSHOT,
  /** A client or a source has inserted, corrected or deleted rows. */
  WRITE,
  /** Rows have left a table because of its retention, and nothing else has happened. */
  EXPIRY,
  /** The view was replaced or built again, and this is the difference. */
  QUERY,
  /** Time has passed in a view that reads {@code now()}, and nothing else has happened. */
  TIME;

  /** Its name in SQL, in JSON and in a sink's records. */
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
