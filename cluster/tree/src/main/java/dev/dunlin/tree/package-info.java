/** Reducer trees: parcels, relays and roots. */
package dev.dunlin.tree;
