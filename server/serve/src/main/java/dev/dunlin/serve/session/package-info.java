/** What a SQL session remembers, and how it runs each statement. */
package dev.dunlin.serve.session;
