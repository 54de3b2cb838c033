/** The seeded simulator. */
package dev.dunlin.sim;
