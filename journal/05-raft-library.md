# MicroRaft, on the sequencer's own thread

MicroRaft has since been [replaced](110-a-raft-of-our-own.md).

## The problem

Every snapshot is one Raft entry, so the library sets the floor of each ack and the pause after a leader dies. The
deterministic simulation must run it too, or the part that holds the promises together would be a mock.

## Options

| | Ratis 3.3.0 | MicroRaft 0.9 |
|---|---|---|
| Threads, clock, randomness, transport | Its own | All passed in |
| Commit, 3 voters, 100 entries a second | p50 1.7 ms, p99 5.3 ms | Mean 1.9 ms. Of 1,485 commits, 1,423 took at most 2.5 ms and 3 took over 5 ms. |
| CPU of one core, leader and follower | 21-32 % and 17-27 % in the first 90 s, later 13 % and 11-12 % | 20 % and 8 % in seconds 15 to 30 |
| Leader frozen with SIGSTOP | Commits paused 220-298 ms with a timeout of 100-200 ms, and 325-480 ms with 150-300 ms | A new leader had committed after 313-362 ms (10 trials) |

Both ran on loopback on one shared AMD EPYC machine, but not in the same program. Ratis ran alone in an earlier trial
and was never built into Starling. MicroRaft's figures come from three real nodes, and its CPU is the whole sequencer
thread, planning and publishing included. Its elections were timed on heavily loaded cores.

Speed does not separate them. MicroRaft was chosen because the simulation can run it.

## What it cost

Its timeouts are whole seconds, so it gets a clock that runs 25 times as fast. Reading its source showed five rules that
had to be amended from outside, partly through its internal state:

- A leader steps back one entry a round trip, and never past an acknowledgement. A rolled-back follower would never catch up.
- A candidate raises its term at every timeout, without a new pre-vote.
- A refused pre-vote does not teach the higher term, so the longest log can be refused for ever.
- It logs exceptions from the state machine and goes on.
- Four voters commit with two, so the wanted number is kept odd.

## Disks that forget

Neither library notices a rolled-back disk; the Ratis trial lost 303 committed entries to one.
The first design let a restarted voter trust any leader that catches it up. That was dropped: a paused leader that wakes, and a
follower rolled back to that leader's term, are a majority of three. Every restart now compares logs, with all of three
voters or four of five. The price is that two of three voters cannot restart without an answer from the third.

## What failed

- A wiped sole seed listened for 250 ms before founding. If it had been the leader, the others were still waiting out their
  timeout, and it founded a second cluster. It now listens for 450 ms.
  No wait outlasts a partition, so a sole seed also needs the operator's word, `--found`.
- A repeated offer seated one id twice, and the library stopped on replaying its own removal: 5 of 3,000 seeds.
- A restarted voter waited for ever for a log that a wipe had since taken: 5 of 6,000 seeds.
- A leader sends before it syncs. A sole voter that crashed between the two while promoting a second took itself for
  rolled back, and gave up the only log.
