/**
 * Stores rows once for many aggregates with a {@code HAVING} bound, and gives each only the groups
 * that may reach its bound.
 */
package dev.dunlin.dataflow.prefilter;
