/** Sends inputs on a fixed plan, follows the subscribers, and times both on one clock. */
package dev.dunlin.bench.faults;
