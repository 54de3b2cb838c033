package dev.dunlin.serve.fanout;

/** What all of a node's filtered subscribers share. */
public record Sharing(SharedFeeds feeds, SharedLookups lookups) {}
