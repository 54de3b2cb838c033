/** Rows as JSON objects, in and out. */
package dev.dunlin.rows.json;
