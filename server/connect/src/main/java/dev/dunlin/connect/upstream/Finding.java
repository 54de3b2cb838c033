package dev.dunlin.connect.upstream;

/**
 * A reason why a source's table could differ from the database's. Some are stored as JSON in a
 * source's options, so its components keep their names.
 *
 * @param check the name by which a user accepts that: a {@link Check}, or a connector's setting
 * @param problem a clause, as an error's message is
 * @param remedy whole sentences
 */
public record Finding(String check, String problem, String remedy) {}
