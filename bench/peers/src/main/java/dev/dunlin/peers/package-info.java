/** Runs one workload on Flink with Kafka, then on Dunlin, and compares their costs. */
package dev.dunlin.peers;
