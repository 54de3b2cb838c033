/** Times each way in and out of a cluster. */
package dev.dunlin.bench.interfaces;
