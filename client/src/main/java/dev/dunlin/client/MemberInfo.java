package dev.dunlin.client;

import dev.dunlin.core.NodeId;

/**
 * A member of the cluster, as a roster shows it.
 *
 * @param address host:port
 * @param owned the shards that it runs
 * @param kept the shards of which it is a replica, owned or not
 * @param copying those of the kept whose history it does not have whole yet
 */
public record MemberInfo(
    NodeId node, String address, boolean up, boolean draining, int owned, int kept, int copying) {}
