package dev.dunlin.dataflow;

/**
 * The time from which a table holds its rows.
 *
 * @param cutoffMicros no row is before it. It is a microsecond earlier while very many rows of that
 *     one time are being taken back
 * @param retentionMicros the retention under which it got there, which may have grown since
 */
public record TableHorizon(long micros, long cutoffMicros, long retentionMicros) {}
