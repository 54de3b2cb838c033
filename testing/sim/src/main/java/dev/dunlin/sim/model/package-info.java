/** What the answers should be, computed in plain Java with none of the engine's operators. */
package dev.dunlin.sim.model;
