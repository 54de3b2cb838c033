/** The messages of the PostgreSQL protocol, as bytes. */
package dev.dunlin.rows.wire;
