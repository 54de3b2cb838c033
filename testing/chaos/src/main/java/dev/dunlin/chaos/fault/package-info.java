/** What is done to the nodes, their folders and their links. */
package dev.dunlin.chaos.fault;
