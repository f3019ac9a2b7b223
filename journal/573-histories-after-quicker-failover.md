# Clients' histories after quicker failover

An independent check, made by a model, of [the promises](../docs/promises.md) after 480 to 491. It used the outside checker of [472](472-histories-under-caps.md) and the dense oracle of 470.
In a *staged restart* all nodes lose power, some start late, and others are paused while their regions load.

| Build | Nodes | Faults | Applied writes | Checked answers | Wrong | Steal |
|---|---|---|---|---|---|---|
| e120d418 | 5 | Short pauses, killed and cut leaders, capped links, a staged restart, two power cuts | 844,664 | 136,507 | 0 | 1 s |
| e120d418 | 7, of which three vote | The voters are cut off from the rest and paused in turn, a staged restart, a kill while boxes are redrawn | 143,089 | 39,606 | 0 | 7 s |
| e120d418 | 5, the bench's `mixed` at 0.08 | Pauses, kills | Not counted | 414,873 | 0 | 3 s |
| With the fix below | 5 | Short pauses and outages, a killed and a cut leader, a staged restart, a power cut with a wiped disk | 541,555 | 86,755 | 0 | 170 s |

The checker skipped further answers for lack of time. In the second run it flagged 13 writes that a minority did not refuse. They were lines of three streamed requests that ended without a reply to them, which the promise allows when a node hangs up.

## Fresh too early

That checker's writers give writes up, so results are stale for ten seconds after most faults, and an early return cannot show. A new probe therefore sends 30,000 reports a second through the Java client, a quarter of them with new tags.
A second client watches 100 of the objects. Every 5 ms, a fresh result must have each place and tag that was written 500 ms before.

| Build | Nodes | Retries | Faults | Fresh samples | Spells that were fresh too early | Steal, shared |
|---|---|---|---|---|---|---|
| e120d418 | 5 | Yes | Capped links, a machine cut from clients too, pauses, slow disks, a kill, a power cut | 8,866 | None | 8 s |
| e120d418 | 3 | No | The same without the power cut | 6,020 | 1 of A, 1 of B, 2 of C | 8 s |
| With the fix | 3 | No | The same as the first | 5,248 | 1 of B, 3 of C | 234 s |
| 0f85eb42 | 3 | No | A gateway is paused and then the leader; most nodes are paused | 11,422 | 2 of B | 9 s |
| With the fix | 3 | No | The same | 10,601 | None | 234 s |
| 0.5.0 | 3 | No | The same | 17,836 | 15,705 of the samples | 234 s |

- **A** was [a bug](bugs/bug-paid-debts-hide-an-unpaid-one.md). It showed in one sample, so the later runs say little about the fix. Its test does.
- **B** is now a known issue. A gateway is paused with a write, and its log is sealed. As it wakes, another node is paused. All four spells ended about 430 ms into that second pause, when the subscriber's own clock called the result stale. So that node presumably had the subscriber, who never heard of the debt. The oldest missing write was 738 ms old.
- **C** is [assumed away](../docs/promises.md#assumptions): the write went to a node that nobody heard, since it was paused or cut off, and its sender did not retry. One such spell lasted until about 0.4 s after the cut had ended.

Not tried: wrong clocks, relays, the reserve of hosts, and an overload of the hosts alone. The code for views as changes and for the pacer was read, and had no run of its own.
