/** Measures the time and the memory that queries take, and stops those that take too much. */
package dev.dunlin.core.meter;
