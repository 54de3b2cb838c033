# An order to found

## The problem

Three blank nodes that list each other are either a new cluster, or the emptied founders of one that they cannot reach. Their disks, options and messages are the same, so only the operator can say which.

## Options

| option | outcome |
|---|---|
| Listen for a cluster's calls before founding | Built first, and removed. It fails in a partition, and in an outage of the later members |
| An option of `dunlin node` | Not built. It would stay in the service's command line, and so be there at the start that matters |
| A command that calls a waiting founder | Not built. It needs the nodes to run first, and a login before there is a catalog |
| A file in one founder's folder, which the founding uses up | Built. It works before or after the start, and a script can make it for any release |
| Whoever has the file makes the first roster | Not built. Two orders that came at different times could make two clusters. The lowest address still makes it, once any founder reports an order |

`cluster start` gives the order only if none of its nodes is marked as having joined. Nodes that were added by hand may outlive all the folders that it knows. If none of those has called in 15 s, it fails and names the command. At first it only waited, which an independent tester (a model) met.

An order beside a live cluster is obeyed. The new cluster has another name, and the two refuse each other's links.
