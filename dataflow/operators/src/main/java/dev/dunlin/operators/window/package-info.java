/** Window functions: ordered partitions, the frames in them, and what frames add up to. */
package dev.dunlin.operators.window;
