/** What the clients sent and got, and the relations and promises that it speaks of. */
package dev.dunlin.chaos.history;
