/**
 * The command's side of a backup and a restore, and the files of a backup. The nodes only give and
 * take blocks of rows, so they need no access to the place and no credentials for it.
 */
package dev.dunlin.backup;
