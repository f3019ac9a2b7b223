# An overload that ends with its cause

## The problem, and how we knew

After the burst of `overload`, results stayed stale for ten seconds or more. A build that printed the state of each client, gateway and book of tickets twice a second ran once at the full load, and several times on three nodes and four cores.
At the full load, all results were stale from 1 to 8 s after the burst, though no write waited, the clients missed none, and 6 to 15 cores were idle. Then the machine filled again. The small runs showed why.

| What kept results stale | The rule now |
|---|---|
| **Dropped tags.** A sender repeats changed tags until they are acknowledged. The overload dropped such a repeat, and the next report left the tags out. That write [counts](bugs/bug-late-52-failed-tags-written-off.md) for 10 s, and a burst made thousands. | An overload spares what no next report would make good (`Sparing`). |
| **Handing over what was made good.** At each lull the client gave nodes 512 KiB of its oldest dropped reports. One node held 23 MB of such tickets, and took 3 s to check them. | Unsent writes are handed over once they are all that is missing, and without those that are made good. |
| **A full thread.** If the client's own thread was the limit, calls queued in its inbox, which `Overload` did not see. At 5 s all of them timed out in turn: nothing applied for 7 to 12 s beside an idle cluster, and for 4 to 5 s after the burst. | The inbox's wait counts. Overdue calls are given up there, where it costs least, and each turn still sends. |
| **A short backlog.** `pulse` held writes for a few hundred ms, for just over 2 s. That counted as an overload, and its 60,000 refusals cost about 2 s more. | A backlog that never reached 750 ms is kept, since a quarter of the receiver's time works it off as soon as refusals are made good. |

## Measured

`overload --seconds 36` at the full load, on five nodes of a quiet machine. These are single runs, and the later build also has other changes of that hour, such as mirrors and fewer threads.

| | Stale | Fresh after the burst | Applied in the burst |
|---|---|---|---|
| Before | 64% | Never, in 12 s | About 3.3M a second |
| f1fcdb71 | 39%, of which the burst is 33 | 93% of queries after 2.8 s, all after 3.7 s, and from then on | 3.9M |

`--scale 0.03 --burst 8 --seconds 42` on three nodes, which shared four cores with the bench. The usual rate is 60,000 a second. No answer was wrong.

| | Fresh after the burst | Applied in the burst |
|---|---|---|
| Before | Never, in 14 s, twice. One of the two was stale before it too. | 265,000 and 86,000 |
| After | 3.1 and 2.1 s | 213,000 and 191,000 |

So a client whose thread is the limit may apply less at first than it did, since it now pays for dropping during the burst and not after it.
With `--retry 10`, one run applied all 480,000 a second, and was fresh after 1.3 s. So on such a small machine, to drop writes costs much of the throughput. Its code is cold then, but that was not traced.
The four rules were not timed singly. With `--burst 16`, the thread had a quarter of a core for 960,000 writes a second. Some thousand tags were dropped even so, and a fifth of the queries stayed stale for 8 s.

## What failed

- **Sparing every report with tags.** Where all have them, old ones went in place of newer ones, and a write waited 4.4 s in `FlowControlTest`. Tags are now spared only if their sender also leaves them out, and spared writes get half of the answers at most.
- **Charging a write each time that it is spared.** It passes up to three queues, so the allowance ran out, and 5,759 tags were dropped.
- **Emptying the inbox in one turn.** The turn took 2 s, the client's word lapsed at the nodes, and results were called fresh for a third of a second. A turn now gives up 131,072 writes at most. A thread that gets no CPU for a second still does this, as the promises' assumptions say.

## Not built

- **Keeping only each object's newest report, and sending the newest first.** No report would be missing for longer than its successor. But it needs a table of all waiting objects, and senders who retry would lose events of fences.
- **Ending the drops once calls come more slowly than answers did.** At the full load, 25,000 writes were refused after the burst. It would gain about 0.3 s.

## What stands in the way

- A dropped report is missing until its object's next one, which is 2 s in the bench. With the half second that the gateways still hold, that leaves almost nothing of the target's 3 s.
- The waits were not met again within the run: the p99 of single seconds was 47 to 114 ms.
- **The cold start is short of CPU, and no window holds it back.** Two to four cores are idle throughout, compilers take six or seven, and the gateways' queues stay short. Under 0.1M writes a second apply in seconds 1 to 3, and the full rate from about second 14. f1fcdb71 refused 18M, and was fresh from second 26.6, with 0.7 cores withheld. So both of its targets are missed as before.
- `pulse` was not run again.
