package dev.dunlin.chaos.history;

/** How an item was sent to its list, or how a list reached a client. */
public enum Way {
  SQL,
  TRANSACTION,
  HTTP,
  KAFKA
}
