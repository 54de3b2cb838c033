/** What a node measures of itself, and gathers from the others, for Prometheus and the console. */
package dev.dunlin.serve.monitor;
