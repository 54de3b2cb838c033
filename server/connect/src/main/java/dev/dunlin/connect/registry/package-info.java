/** Avro, and the schema registry that says how a Kafka record is written. */
package dev.dunlin.connect.registry;
