/** Rewrites of plans that keep their rows: for errors, and for running one-off queries. */
package dev.dunlin.operators.rewrite;
