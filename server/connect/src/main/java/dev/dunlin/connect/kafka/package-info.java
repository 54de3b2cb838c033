/**
 * Runs sources and sinks. The Kafka client is loaded only once a node has one to run or to check.
 */
package dev.dunlin.connect.kafka;
