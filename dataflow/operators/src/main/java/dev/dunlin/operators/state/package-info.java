/** What stateful operators share: their stores in the state tree, and the caches above those. */
package dev.dunlin.operators.state;
