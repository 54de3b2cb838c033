package dev.dunlin.peers.flink;

import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One statement set, in Flink's SQL.
 *
 * @param definitions the tables and the shared joins
 * @param selects the queries, by name
 * @param checked the queries of which a sample is kept. All other results are dropped
 * @param settings what to change in flink.properties
 */
public record Plan(
    List<String> definitions,
    Map<String, String> selects,
    Set<String> checked,
    Map<String, String> settings)
    implements Serializable {}
