/** Turns the scans of a one-off query into lookups: by an index, or by the keys of a join. */
package dev.dunlin.engine.lookup;
