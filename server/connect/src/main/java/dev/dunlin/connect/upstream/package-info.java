/** Checks the PostgreSQL database that a source follows, whichever way its changes arrive. */
package dev.dunlin.connect.upstream;
