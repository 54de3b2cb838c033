package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.NodeId;
import dev.dunlin.dataflow.KeySamples;
import java.util.Optional;

/**
 * A key that has lately made many of a route's rows, as estimated from a sample.
 *
 * @param share of the route's rows, from 0 to 1
 * @param operator the one that took most of them
 * @param root the node where that operator's tree for the key ends, unless the key is spread
 */
public record HotKey(
    int route,
    String key,
    long rowCount,
    double share,
    int operator,
    KeySamples.Handling handling,
    Optional<NodeId> root) {}
