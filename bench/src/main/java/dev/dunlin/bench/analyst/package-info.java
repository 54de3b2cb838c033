/** The queries and changes that the true-size scenario makes beside its load. */
package dev.dunlin.bench.analyst;
