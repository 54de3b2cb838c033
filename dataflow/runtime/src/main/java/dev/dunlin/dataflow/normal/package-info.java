/** The normal form of plans, in which queries that do the same work are equal. */
package dev.dunlin.dataflow.normal;
