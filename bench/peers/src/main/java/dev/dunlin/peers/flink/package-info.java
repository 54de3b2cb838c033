/** What runs inside Flink's process. */
package dev.dunlin.peers.flink;
