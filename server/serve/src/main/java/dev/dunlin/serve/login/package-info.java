/** Who a client is, and what it may do, for every protocol. */
package dev.dunlin.serve.login;
