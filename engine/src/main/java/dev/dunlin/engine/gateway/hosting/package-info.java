/**
 * Lets a node that owns no shard serve clients, through an owner. See "Guests and hosts" in
 * docs/internals/membership.md.
 */
package dev.dunlin.engine.gateway.hosting;
