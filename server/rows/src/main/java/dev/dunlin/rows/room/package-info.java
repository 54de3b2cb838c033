/** What all of a node's clients share, and may run out of. */
package dev.dunlin.rows.room;
