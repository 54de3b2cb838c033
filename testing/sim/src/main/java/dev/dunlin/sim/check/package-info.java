/** The promises, and the checks that hold a run to them. */
package dev.dunlin.sim.check;
