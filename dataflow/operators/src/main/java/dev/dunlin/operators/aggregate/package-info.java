/** How aggregates are split into sums and bags of values, and read back from them. */
package dev.dunlin.operators.aggregate;
