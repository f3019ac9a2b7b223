# What a small host pays

At the full load every region node has work, so the [reserve](520-a-reserve-of-hosts.md) does not help. Hosts took 12 of 23 cores on 200 machines and 26 of 43 among 1,000 nodes
([260](260-the-floor-on-many-machines.md)). The aims are 14 and 25 cores in all. **The changes here took about an eighth off a host on one machine, but showed no gain on 200 machines.**

## Messages

One calm second of `drill 1000 --trace`, in rounds of 47 ms. Receipts are not messages, and come on top.

| Kind | A second | Floor |
|---|---|---|
| Relay to host; host to relay | 22,500; 17,000 | One each for a host and round |
| To and from relays | 5,800 | |
| Reminders of feed sessions | 3,900 | None. They now go a third as often. |
| Polls and heartbeats | 5,400 | |
| Gateways' pings and their answers | 3,200 | |

So flow control has added nearly nothing to the messages, and they are within a half of the floor.

## Wake-ups

The rig was 12 real hosts behind three relays, with six gateways, at a sixteenth of the load in rounds of 17 ms. Each host so had the work of one among 200 machines.
They shared ten virtual cores of a busy machine, where a round took 1.6 ms and not 1.1. **Any wake-up took about 0.3 ms**, even one that only answered a ping.
A fifth to a third of that was the kernel, and the rest was spread over hundreds of methods at about a microsecond each. That is what misses of the caches and page tables look like.

| For each host | Wake-ups a second, before and after | ms a second |
|---|---|---|
| The thread of the rounds, which were 59 | 85, 67 | 98, 95 |
| The agent, with 35 pings that few hosts of a large cluster get | 52, 45 | 19.9, 16.1 |
| All but the relays | 147, 116 | 122, 114 |

That is one run each, in turn, with 2 s withheld by the host. The changes were not measured apart, and receipts were also rarer in the second.

- The host's report is made in a round, and left for the agent without waking it. The feed's own timer is gone.
- A host without regions has no timer at all, and a roomy heap is looked at once a second. At first that lost its only report, which it sent before its agent ran,
  so a node that joined got no regions. The simulation starts all actors at once, and missed it.
- `equals` and `hashCode` of three records went through method handles, which the first compiler does not inline: 4% of a host.
- Each turn compared the names of 64 shards' sources, which was a sixth of a host with next to no rows.
- A gateway's view comes as changes, and only its query actor gets the map. That matters only while regions move.

In a round, the index and the encoding of results now take 52%, protobuf 11%, Netty 9%, the sessions 6% and the kernel 7%. No method has over 3%.

## The JVM's flags

Four variants ran side by side on three hosts each, three times. The agents all do the same work, so they are the better measure. Times are relative, after a minute or more.

| Flags | Agent | Compiling, as the load joins | Memory | Kept |
|---|---|---|---|---|
| A small node's | 100 | | | |
| With huge pages | 86 | | 4 MB more | Yes, but not in a local crowd |
| And inlining of up to 90 bytes | 81 | Twice as much | 20 MB more | On one core. Small nodes share theirs, and would start slower. |
| Inlining of up to 200 | 87 | Three to seven times | 50 MB more | No |
| Netty's older allocator, without its checks | 78 | | | No: within the noise |
| Only the optimizing compiler | 66 | Four times, and its work takes half as long again meanwhile | | No: a failover would run in the interpreter |
| The serial collector in place of G1 | The same | | | No |

260 had found no gain from huge pages. It compared whole sets of flags, on other machines.

## On 200 machines

One run each at the full load, in turn. The new build had the changes here, and many others since 0.5.0, such as the packed rows.

| | 0.5.0 | Now |
|---|---|---|
| Freshness p99, ms | 138 | About 130 |
| Cores of the 176 small hosts | 18.0 | 18.8 |
| Of those, the rounds; the agents; the compiler | 15.2; 1.2; 0.3 | 16.2; 1.2; 0.8 |
| Cores of the 24 large nodes | 14.8 | 19.8 |
| All relays | 2.0 | 2.0 |

So the cluster is dearer than it was. Either the gains do not carry over, or unpacking small pieces has taken them. Nothing was run apart to tell. The compiler's half core
is about what the inlining was to save, so that flag has yet to prove itself. The ledger's threads grew from 2.1 to 3.4 cores, and packing a piece for each of 500 regions is the suspect.

## Designs that were reckoned and not built

| Design | Would give | Why not |
|---|---|---|
| Half the hosts answer, and the others hold only spares and are fed every fourth round | 3.5 cores at 200 nodes, 10 at 1,000 | A spare host has never run a query. It would take over twice as many, in code that is not even loaded. |
| Cuts every 12 ms, and hosts fed at every sixth | About 4 cores at 1,000 nodes, and quicker acks | All hosts must agree on the snapshots to skip, and at 200 nodes the central nodes would lose what the hosts gain. |
| One region for each host, with both twins answering | Fewer borders | Every row would be matched twice. |

What is left is the round's length, with which a host's cost falls nearly in step. Every millisecond that the stages or the collector's pauses lose can go into it.
