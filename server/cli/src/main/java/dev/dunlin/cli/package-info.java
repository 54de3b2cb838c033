/** The dunlin command. */
package dev.dunlin.cli;
