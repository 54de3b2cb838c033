/** SQL text to checked plans. */
package dev.dunlin.sql;
