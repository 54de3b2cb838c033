/**
 * Lets a node that owns no shard serve clients, through an owner. See "Guests and hosts" in
 * docs/architecture.md.
 */
package dev.dunlin.engine.hosting;
