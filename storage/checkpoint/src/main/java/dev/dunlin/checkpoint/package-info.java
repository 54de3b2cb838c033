/** Replicated chains of checkpoint deltas. */
package dev.dunlin.checkpoint;
