package dev.dunlin.engine.api;

/**
 * A key that has lately made many of a route's rows, as estimated from a sample.
 *
 * @param share of the route's rows, from 0 to 1
 * @param operator the one that took most of them
 */
public record HotKey(int route, String key, long rowCount, double share, int operator) {}
