/** Faults on real node processes, under clients whose history is held against each promise. */
package dev.dunlin.chaos;
