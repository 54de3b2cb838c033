/**
 * Lets the subscribers that each follow a few rows of one relation share a single subscription to
 * it, and finds those that a change concerns by an index of their conditions.
 */
package dev.dunlin.serve.fanout;
