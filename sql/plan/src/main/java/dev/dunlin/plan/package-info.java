/** Checked plans, definitions, mutations and the catalog. */
package dev.dunlin.plan;
