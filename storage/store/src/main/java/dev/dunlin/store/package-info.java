/** The containers in which operators cache their rows. */
package dev.dunlin.store;
