/** Runs many filters and projections over one batch for little more than the price of one. */
package dev.dunlin.dataflow.match;
