/** What goes wrong in a run, kept to what the promises cover. */
package dev.dunlin.sim.fault;
