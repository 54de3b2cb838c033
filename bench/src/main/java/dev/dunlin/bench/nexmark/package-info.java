/** Nexmark, an online auction: its events, and its queries q0 to q8. */
package dev.dunlin.bench.nexmark;
