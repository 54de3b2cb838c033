/** A taxi firm's tables, with one query for each operator. */
package dev.dunlin.bench.operators;
