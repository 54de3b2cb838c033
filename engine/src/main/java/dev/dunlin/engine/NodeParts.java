package dev.dunlin.engine;

import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.gateway.Gateway;
import dev.dunlin.engine.replica.epoch.Straggling;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.replica.shadow.ShardReplicas;
import dev.dunlin.log.InputLog;
import java.util.function.LongSupplier;

/**
 * What a node's runtimes work with. All of it outlives them.
 *
 * @param awakeMillis stands still while the event loop is paused
 */
record NodeParts(
    Environment environment,
    Settings settings,
    InputLog log,
    LocalShards localShards,
    ShardReplicas replicas,
    ResourcePressure resourcePressure,
    Straggling straggling,
    Majority majority,
    LongSupplier awakeMillis,
    VersionWaits waits,
    Gateway.Events gateway) {}
