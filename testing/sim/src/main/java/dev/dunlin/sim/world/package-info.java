/** Virtual time, and the machines, threads, disks and connections that the engines run on. */
package dev.dunlin.sim.world;
