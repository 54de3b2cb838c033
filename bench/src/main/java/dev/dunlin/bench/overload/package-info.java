/** Offers a cluster more than it can take, in a workload whose state does not grow. */
package dev.dunlin.bench.overload;
