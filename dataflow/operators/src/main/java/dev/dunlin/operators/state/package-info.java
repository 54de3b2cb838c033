/** What stateful operators share: their stores in the LSM tree, and the caches above those. */
package dev.dunlin.operators.state;
