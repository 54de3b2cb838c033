/** HTTP: rows in, SQL, subscriptions as events, metrics, and the console's files. */
package dev.dunlin.serve.http;
