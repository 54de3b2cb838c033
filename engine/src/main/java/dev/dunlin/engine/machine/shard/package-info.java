/** A shard's tables, operators and history, on the worker thread that owns it. */
package dev.dunlin.engine.machine.shard;
