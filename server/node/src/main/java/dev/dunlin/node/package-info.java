/** Threads, sockets and disks around the engine. */
package dev.dunlin.node;
