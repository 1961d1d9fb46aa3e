# Placement by host

A group was the n-th broker and the n-th target of each zone, by node id. With a broker and a target on each host, the owner's write in its
own zone and both relays stayed on a host only if the two kinds of ids sorted alike. One replacement with a new id could shift every pair of its zone.
By count of copies, an entry then crosses a network link five times instead of twice.

## Options

Only the last was built. The others were rejected on these counterexamples.

| Option | Result |
|---|---|
| Sort brokers and targets by host | Changes clusters in which no nodes share a host. One host without a target shifts all later pairs. |
| Permute the targets to match the brokers | Cannot give two brokers on one host the same target. |
| Always rank a local target first | If all brokers share a host with one of the targets, the other targets are idle. A broker without a local target can also select one that another group uses, while one is idle. |
| Assign local targets up to an even share, and then the least used ones | Chosen. The busiest target has no more groups than before. If all or no nodes share a host, it reduces to round-robin, with no special case. |

The assignment is over groups, not over the zone's brokers: in a zone with fewer brokers than another, one broker serves several groups, which
can have different targets. It ignores the nodes' status, so that a failure rolls no other group's streams. `ClusterMetadata` caches it, because
the balancer ranks the targets for every owner.

## Evidence

`PlacementTest` compares the complete ranking with the previous rule in 800 random clusters in which all or no targets share a broker's host. In 200 more, with one
broker and one target per host and shuffled ids, both roles are ranked in the same order of hosts, so substitutes share a host too.
`HostPlacementTest` moves the targets under load, and then sees no entry between two hosts of a zone. Throughput and latency were not measured.

## What remains

- All nodes count as equally fast. A capacity weight needs a measurement that is valid below saturation.
- If only a broker process fails, its substitute gets the relay from another host. Avoiding that would take a roll of each stream.
- Containers with their own addresses on one machine count as separate hosts.
