/** Joins over weighted rows. */
package dev.dunlin.operators.join;
