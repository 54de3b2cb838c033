package dev.dunlin.plan.access;

/** What a user may do with one relation. */
public enum Privilege {
  SELECT,
  INSERT,
  UPDATE,
  DELETE,
  TRUNCATE
}
