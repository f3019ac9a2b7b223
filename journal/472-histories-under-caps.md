# Clients' histories under capped links and slow disks

An independent check, made by a model, of [the promises](../docs/promises.md) after links, flow control, repair and handles were rebuilt. It used the outside checker and the two loads of [378](378-histories-after-the-last-fixes.md).
*Short* links carry 45% of what the busiest node needed, and *tight* ones 125%. *Slow disks* freeze for 50 to 600 ms at a time. A *flood* is 24 HTTP senders that ignore their credit.
A new client sent requests of 2,500 to 9,000 reports and marks to 1,000 objects, never retried, and compared outcomes, order and state after each. In the first run its marks lacked keys, and so were invalid.

| Build | Nodes, load | Faults | Applied writes | Checked answers | Violations | Steal, all cores |
|---|---|---|---|---|---|---|
| Before the fixes | 3, small | Short links, short outages, slow disks, a flood; on tight links pauses, cuts, a power cut, an old disk | 349,606 | about 317,000 | 4 | 11 s |
| Before the fixes | 5, crowd | Short links with a killed leader, short outages; on tight links pauses, a wiped disk, an absence, resets | 437,816 | 79,926 | 182 | 18 s |
| With both fixes | 5, crowd | The same, with the same seed | 236,894 | 45,852 | 0 | 13 s |
| With both fixes | 3, small | Slow disks, a full disk, full memory, a flood, short outages; on tight links a cut, a power cut, an empty disk | 298,168 | 232,324 | 0 | 112 s |
| With both fixes | 12 laid out for relays, crowd | Short links, an empty disk; on tight links a cut and pauses | 214,739 | 50,727 | 0 | Not noted |
| b5b6ed07 | 5, both | Short links, slow disks, a killed leader; on tight links pauses, a power cut, an old disk | 772,685 | 413,978 | 0 | Not noted |

The violations that were read concerned the ends of marks and the list of downtimes, which [473](473-snapshot-time-stands-in-doubt.md) mends. The crowd's checker skipped about as many answers as all runs checked, for lack of time.
The large requests had 3.2 million more applied writes and 145,000 refused ones. No refused one showed, and none applied out of order. In two early runs, later writes of an HTTP request applied after failed ones. The last run, whose build refuses the rest of such a body, had none.
`verify` passed on three nodes under the same kinds of faults. One more run was stopped without a verdict, since its three shared cores could not carry the load. It is the fourth row, repeated on eight.

Most faults left results stale for 10 to 20 s, since these clients give refused writes up. The longest took 50 s, after the last run's power cut, while the lead moved several times. That was not explained.

## Dropped writes

[The other fix](bugs/bug-dropped-writes-look-fresh.md) restores a promise, and misses a target. With `--scale 0.1 --scenario overload --burst 15` on eight cores, 658,000 reports a second applied and no answer was wrong.
But results were fresh only 11.5 s after the burst, against 1.7 to 2.8 s in [391](391-flow-control-of-writes.md). That is one run, with no steal.
The likely cause, from reading, is a dropped report whose tags the cluster has already. A node would see that the next plain report leaves nothing missing, and the client cannot.
The remedy would be to have a node check the few that are left once the overload has ended.

## A test that had been eased

`WindowTest` lets hosts report every 100 ms. They report every 200, as the test before it had them do. At 200 its model serves 3% of the capacity. But that model is not the system, whose answers come delayed by the last reported lag and not in bunches.
A model of that kind served 96 to 99%, with waits of up to 2.9 s where the old test allowed 0.5 s. So an overload of the hosts alone may swing. It was not tried on real nodes, and no test bounds it now.
