/** Sinks to a table in PostgreSQL and to a webhook, and what they share with sinks to Kafka. */
package dev.dunlin.connect.sink;
