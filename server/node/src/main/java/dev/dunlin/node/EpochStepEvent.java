package dev.dunlin.node;

import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** Shows the steps of each epoch in a flight recording. With no recording it does nothing. */
@Name("dunlin.EpochStep")
@Description("A node has done its part of one step of an epoch")
@StackTrace(false)
final class EpochStepEvent extends Event {
  long epoch;
  String step;
  String route;

  EpochStepEvent(long epoch, String step, String route) {
    this.epoch = epoch;
    this.step = step;
    this.route = route;
  }
}
