/** Kafka brokers as child processes. */
package dev.dunlin.brokers;
