/** Ring, roster and routing. */
package dev.dunlin.overlay;
