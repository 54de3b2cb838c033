/** Paces builds and finds runaways. What is seen here takes effect only once it is logged. */
package dev.dunlin.engine.control;
