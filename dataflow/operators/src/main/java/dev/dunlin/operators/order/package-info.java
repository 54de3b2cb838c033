/** The order of rows, for ranks, minimums, maximums and ORDER BY. */
package dev.dunlin.operators.order;
