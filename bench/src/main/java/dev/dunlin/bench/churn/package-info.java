/** The churn scenario: query changes, and restarts of nodes while they are under way. */
package dev.dunlin.bench.churn;
