/** What a client can learn of the catalog and the cluster: system tables, and tools' queries. */
package dev.dunlin.serve.system;
