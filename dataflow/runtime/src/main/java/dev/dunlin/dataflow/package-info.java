/** The plan that all standing queries share, and its run on one shard. */
package dev.dunlin.dataflow;
