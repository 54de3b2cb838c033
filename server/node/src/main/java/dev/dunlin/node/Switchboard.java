package dev.dunlin.node;

import dev.dunlin.engine.Lane;

/** A node's links: those of the control lane on the sentry's thread, and the others on the hub. */
record Switchboard(Links control, Links others) {
  Links of(Lane lane) {
    return lane == Lane.CONTROL ? control : others;
  }
}
