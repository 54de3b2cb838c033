package dev.dunlin.serve.upstream;

/**
 * A reason why a source's table could differ from the database's.
 *
 * @param check the name by which a user accepts that: a {@link Check}, or a connector's setting
 * @param problem a clause, as an error's message is
 * @param remedy whole sentences
 */
public record Finding(String check, String problem, String remedy) {}
