package dev.dunlin.engine;

import dev.dunlin.core.ShardId;
import java.util.Map;
import java.util.Optional;

/**
 * Names the work that a node has under way, so that a checker can tell whether a roster disturbed
 * it. Each name stays equal until its work is started again.
 *
 * @param logs of the shards that it holds
 * @param states of the shards that it owns, once they are open
 * @param exchange an owner's part in the epochs and trees
 */
public record Underway(
    Map<ShardId, Object> logs, Map<ShardId, Object> states, Optional<Object> exchange) {}
