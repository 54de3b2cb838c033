/** Operators over weighted rows, and one-off queries. */
package dev.dunlin.operators;
