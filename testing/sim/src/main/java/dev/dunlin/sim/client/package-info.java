/** Simulated users, who reach the cluster only through its Database interface. */
package dev.dunlin.sim.client;
