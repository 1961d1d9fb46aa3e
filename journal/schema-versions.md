# Schema versions and the feature level

## Problem

The codec was positional and had no optional fields, so every change of a server message needed a full stop. A trial of the upgrade from 0.2.0 to 0.3.0
stalled trading for 9.4 s, rejected 2,026 orders, and ended the gateway's epochs, so cancel on disconnect removed 2,359 resting orders. A controller that had
only started 0.3.0 rewrote its log, and could not go back. Neither a log nor the status named the refused version, and every release printed `0.1.0-SNAPSHOT`.

Old clients were served by `Version2Responses`, 105 lines that rebuilt each response by hand. Changes of the protocol were avoided for that cost:
a priority in `ReadEntries` was rejected, and `SubscriptionReadQueue` was built instead.

## The codec

Only the chosen option was built. The others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Tagged fields, as in Protocol Buffers | Each field of an append costs a tag and a branch. A controller that skips an unknown field of a Raft entry diverges silently. |
| A record and a conversion for each version | The former way. Each new field copies every record that contains it. |
| **`@Since` on the declaration, and one derived codec for each version** | The bytes and method handles of a version are those of a codec that never knew another. |

A connection selects its codec at the handshake. A variant that two versions encode alike shares its method handles, so an old client's `Append` runs the
code that the warm-up has compiled. The append path gains one field read for each message. That was not timed.

There is one number for the wire and for all files, because they share types: `StreamMetadata` is in messages, in the Raft log and in snapshots.

### A variant that the peer lacks

Throwing from `send` would let any old client stop a broker that forgot one check, so production closes that connection and logs it.
But a test rarely has an old client, and the current client cannot play one. So the simulated connection checks the *sender*: sending a client a variant of a
later version fails the test unless `supports` was called for that variant on that connection. Every simulation test then covers it.

Fields, enum constants and stream attributes need no check, since the codec omits or replaces them. A property test encodes random responses for the
oldest version, and so finds a constant without a fallback.

### Stored values

The first plan passed the feature level to every encoder. But a target writes its manifest before it has any metadata, and the offline tools have none.
Instead, `StoredCodec` tries the versions from the oldest, and takes the first that loses nothing. The level is then needed only where a new field gets a value.
The cost is that code which forgets to ask writes a new format without an error. `UpgradeTest` looks for that, but only on the paths that its workload takes, and not inside entries.

The format number of a later schema was first the old number plus one. That collided: a snapshot's manifest and its commit marker are formats 1 and 2 of one type.
It is now the old number plus 100 times the schema version. The Raft log marks single records, so a finalization needs no rewrite of the file.

### Golden files

The file of encoded samples changed in many lines whenever a union gained a variant, which makes every two branches conflict. It is now a fixed set of bytes
that 0.3.0 wrote, which the codec of version 3 must reproduce. The declarations are pinned separately, for released versions only. So only the message reference is regenerated.

## The feature level

A controller checks the finalization against the releases that the nodes report anyway. Recording each release in the metadata would cover nodes that are down,
but it would itself be new stored content before the finalization. So a node that is down blocks the command until it is started, removed or declared lost.

The check runs once for each request. If it ran with each retry, a refusal could follow a proposal that then commits.

A node can return to the old release between the check and the commit, or later. It must then exit before it stores anything:

- A broker or target gets an update that has only the level.
- A controller gets no Raft message. Otherwise it would store entries without the fields that its version lacks before it applied the entry that raises the level.
  It learns the level from its peers' reports.

`settings_differ` does not degrade the verdict, because a rolling restart that changes `failure_timeout` waits for a healthy cluster after each node.

## Real processes

Nine processes with TLS on one machine, always with the command and client of 0.3.0. Each step appended 50,000 records, and read all records back. These runs checked results, and measured no stall.

| Run | Result |
|---|---|
| 0.3.0, full stop, 0.4.0, back to 0.3.0, 0.4.0, finalization | All 250,000 records were read. One old target blocked the finalization, and was shown as `version_mismatch`. Afterwards a controller of 0.3.0 refused its log. |
| 0.4.0 and a build with schema version 5, which adds a field to the metadata and one to the controllers' reports. Five nodes forward and back, all forward, finalization. | One producer epoch committed 98,360 records through all restarts, and none failed. The old nodes blocked the finalization. Afterwards each role of 0.4.0, and a controller with an empty disk, exited and named both levels. |

## Simulation

`scripts/simulate --level previous` starts at level 3, and finalizes during or after the faults. Seeds 1 to 200 passed. The runs have a flag of their own,
because one more random draw would give every recorded seed another schedule.

## Mixed versions in the simulation

A node's versions are a property of its `Network`, which negotiates them anyway. The check of the level, the node's report and a new cluster's level read them there. The append path did not change.
A simulated connection now encodes with the negotiated version.

Servers of versions 3 and 4 never meet, so a second server version has to be made. `scripts/simulate --patch` cannot do it: it recompiles only the patched files, and javac has inlined `SchemaVersions.CURRENT` in the others.
A test-only version in the product's schema would be shipped. So `scripts/build-next-version` builds a patched copy, which the real processes use too.

The first runs failed in three ways, each time in the test:

- Seed 21 finalized while all servers had the previous version. That succeeds and returns the old level, and the check took every success for a rise.
- Nine of 100 seeds failed because the operator read the disks for new formats before a rollback, and met an injected read error. It now asks for the committed level.
- In seed 86, the last restart found identity files that a fault had damaged. The controller rightly refused to start, and so blocked the finalization. The operator now replaces such a disk, as after other restarts.

An old node runs the current logic, so the simulation finds only errors of encoding, negotiation and the level. After the finalization only brokers go back, since the current code would read a file that an old release refuses.

## The upgrade under load

The procedure is a step of the rig, and not a list of timed faults, because each restart must wait for `cluster status`. It calls the real commands, so that it tests the manual.
The traffic has a fixed duration, which must cover 27 restarts. With its warm-up, a broker's or target's restart takes 21 s on an idle machine, and a controller's 3 s. So the small form runs without the warm-up.
[The scorecard's runs](scorecard-runs.md) have the results.

## Release 0.4.0

Commit 5a7a8a68 became 0.4.0, and main got version 5. Servers of versions 4 and 5 can meet, so the simulation mixes them without a patched copy, and no longer writes the previous level's logs by hand.
The patch remains for `scripts/test-upgrade` without `--from`, since CI has no build of the previous release.

Reading every use of the level found one bug: the controllers recorded when level 4 began only for a rise to exactly 4. After a step from 3 to 5, a creation that was refused at the old stream limit
could have applied later, and no tombstone was dropped. `OperatorCommandTest` and `UpgradeTest` now cover both steps.

`scripts/test-upgrade --from` a build of 0.4.0 ran twice with `upgrade-small.yaml`, TLS and a rights file, to the commit "Store the clients' rights and revocations in the cluster".

| Machine | Result |
|---|---|
| Starved by other jobs: 23.6 cores of run-queue wait | Failed. The restarts did not fit in the 180 s, the controllers reached term 54, and 22,941 orders were rejected, the first before any restart. The history had no violation. |
| 1.0 core of run-queue wait | Passed the upgrade, the rollback, the second upgrade and the finalization: 179,296 orders, none rejected, and a longest stall of 94 ms. |

The first real difference between the versions broke every mixed seed, because the simulation's own observer decoded all metadata as the current version. With that fixed, seeds 1 to 24 passed.
The step from 0.3.0 straight to 0.5.0 ran only in the simulation, on that release's data.

## Not done

No declaration can be removed from a released version. That needs an `Until` annotation, or a rise of the oldest version.
