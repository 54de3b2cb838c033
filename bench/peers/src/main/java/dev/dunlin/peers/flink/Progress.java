package dev.dunlin.peers.flink;

import java.io.Serializable;

/** The rows that Flink has read from Kafka, and the changes that reached the checked queries. */
public record Progress(long rowsRead, long changes) implements Serializable {}
