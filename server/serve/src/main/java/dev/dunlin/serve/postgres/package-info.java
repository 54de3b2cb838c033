/** The conversation of the PostgreSQL protocol: start-up, simple queries and extended queries. */
package dev.dunlin.serve.postgres;
