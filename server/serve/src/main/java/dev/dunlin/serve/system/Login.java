package dev.dunlin.serve.system;

/**
 * The names that a client gave at start-up. Any database is accepted, and all have the same
 * relations.
 */
public record Login(String user, String database) {}
