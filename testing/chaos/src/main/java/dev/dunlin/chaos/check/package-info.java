/** Judges a history. It needs no cluster. */
package dev.dunlin.chaos.check;
