/** Failure detection, and the vote on each new roster. */
package dev.dunlin.membership;
