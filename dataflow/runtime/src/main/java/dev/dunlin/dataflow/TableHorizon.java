package dev.dunlin.dataflow;

/**
 * The time from which a table holds its rows.
 *
 * @param retentionMicros the retention under which it got there, which may have grown since
 */
public record TableHorizon(long micros, long retentionMicros) {}
