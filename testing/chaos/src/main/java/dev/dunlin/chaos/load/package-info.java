/** The clients. They use only what any user has: the Java client and JDBC. */
package dev.dunlin.chaos.load;
