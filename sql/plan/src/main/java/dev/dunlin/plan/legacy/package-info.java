/**
 * What only the catalogs of releases 0.4 to 0.7 need. The readers of those releases' files and logs
 * work on their modules' private parts, and stay there: docs/internals/formats.md lists them.
 */
package dev.dunlin.plan.legacy;
