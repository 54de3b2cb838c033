/** The PostgreSQL protocol and the server side of the Java client. */
package dev.dunlin.serve;
