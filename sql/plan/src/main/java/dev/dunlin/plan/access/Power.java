package dev.dunlin.plan.access;

/** What a user may do in the whole cluster. */
public enum Power {
  LOGIN,
  SUPERUSER,
  CREATE_VIEWS,
  READ_ALL,
  WRITE_ALL
}
