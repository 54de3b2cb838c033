/** Nexmark, an online auction: its events, its queries q0 to q8, and their run on Dunlin. */
package dev.dunlin.bench.nexmark;
