/** Reducer trees: exchange messages, relays and roots. */
package dev.dunlin.tree;
