/** The node's side of the Java client's protocol. */
package dev.dunlin.serve.direct;
