package dev.dunlin.engine.api;

import dev.dunlin.dataflow.OperatorUse;
import java.util.List;
import java.util.Map;

/**
 * The operators of a sample of the shards, added up.
 *
 * @param sampledShare the part of the ring that those shards hold, from 0 to 1
 * @param operatorsByView by each view's name, all operators that its rows pass, its last one first
 * @param tailsByView by each view's name, the place in {@code operators} of its own last steps
 */
public record Workings(
    double sampledShare,
    Map<Integer, OperatorUse> operators,
    Map<String, List<Integer>> operatorsByView,
    Map<String, Integer> tailsByView) {}
