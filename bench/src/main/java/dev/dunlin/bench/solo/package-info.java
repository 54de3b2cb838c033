/** Times queries one at a time, each alone on a cluster, and checks their answers. */
package dev.dunlin.bench.solo;
