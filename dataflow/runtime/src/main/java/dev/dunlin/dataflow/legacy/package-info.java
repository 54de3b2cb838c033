/** What only the views of release 0.4 need. */
package dev.dunlin.dataflow.legacy;
