# Why writes were refused while queries were dear

**Problem.** In `mixed` 53525 and 63773, up to a third of the writes did not apply, though the nodes refused none and had cores to spare ([880](880-the-parallel-stages-at-the-full-load.md)).

**The first guess was wrong.** Gateways slow down for late hosts, and the hosts were late. But a log of each gate in a gateway showed that this pacing held nothing back in the run that was read. Naming waiting writes, which the first bad commit added, did not show in any profile.

## What it was

Each client logged its credit, the time to an answer, its windows and where it dropped writes. That was at a third of the load on twelve cores, and once at the full load.

1. **A window shrinks for as long as answers take longer than its credit.** That is right if the sender's own queue makes them late. Here even clients with a few requests a second waited 200 to 500 ms, against a credit of about 300, because every thread on the way waited for a core. So windows fell from 150,000 writes to 10,000 while the gateways' queues were nearly empty.
2. **To drop a write cost more than to send it.** Each went through two tables one by one, and each later answer through one again. The write thread then took its whole share of a full machine, and made 11 to 30 turns a second in place of 80. Replies lay unread, which shrank the windows further.
3. **With tags on every report, half of that thread's work was encoding.**

## What changed

| Change | By itself |
|---|---|
| Once results are stale, a gateway adds to the credit what its ledger is late by, unless writes queue at the gateway. | Shown by a unit test only |
| Time in which a reply waited for the client's own thread does not count. | Not measured |
| A gateway on probation gets a batch that would otherwise wait, if it has just served one. | Not measured |
| A write that waits behind its object is given one answer's time more before it is dropped. | In the simulation of narrow links, a whole answer's time applied 24,000 writes where none applied 14,000. It also passed the limit of 2 s, so it is capped at half the credit. |
| Writes are dropped by the run, and a dropped write's slot is one fetch from memory. | Not timed alone |
| A call of 512 writes or more is encoded on its caller's thread. | In 63773 at the full load, the write thread took 0.28 of a core in place of 0.55, and the client refused 0.34M writes in place of 2.6M. That is one run each, with the cheaper ledger of [922](922-what-a-report-pays.md) in the later one. On `rush` it saves nothing. |

So the aim is not quite met: with the machine full, 63773 still had 1% refused. 53525 was not run again at the full load.

## What failed

- Giving senders the ledger's whole time as further credit. On narrow links that time is the gateway's own queue, and two tests of flow control failed. One run on real nodes was worse too, though on a busier machine.
- Not counting the wait behind an object towards an overload. An overload was then found seconds late.

## Not tried

A window that probes for the least delay, as BBR does, would need no word from the gateway. With many senders at their least window it would have to tell their queue from a slow machine.
