/** Finds the node and the step that each version waited for. No answer depends on it. */
package dev.dunlin.engine.waits;
