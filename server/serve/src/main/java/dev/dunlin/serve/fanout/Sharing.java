package dev.dunlin.serve.fanout;

import dev.dunlin.serve.login.Turnstile;

/** What all of a node's filtered subscribers share. */
public record Sharing(SharedFeeds feeds, SharedLookups lookups, Turnstile turnstile) {}
