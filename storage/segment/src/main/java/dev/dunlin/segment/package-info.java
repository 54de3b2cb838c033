/**
 * A shard's state as a log-structured tree: immutable segments of sorted, weighted rows, and the
 * recent rows that are not in one yet. A store's state is the sum of all the rows that entered it.
 */
package dev.dunlin.segment;
