/** Cuts the shards' logs into epochs, with no sequencer and no clock that matters. */
package dev.dunlin.engine.replica.epoch;
