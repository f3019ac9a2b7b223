# Freshness without clocks

## Problem

A result must be marked stale once it lacks a write that reached *any* gateway 500 ms ago. A subscriber over HTTP has only its ping and its own clock.

## Options

| Option | Fault |
|---|---|
| A pong covers the writes acknowledged before the ping, and the cut carries the age of the oldest waiting write | The two ages add up. A 400 ms old ping and a 400 ms wait both look fresh, and the result is 800 ms old. |
| A pong covers every write that had *reached* a gateway before the ping | A pong takes about three cuts and an ack, not one cut. |

The second was built, and is stronger than the contract asks. Gateways report up to which cut they have settled all that arrived before it, and the leader passes on the least.

## What it costs

One slow gateway makes every result stale, which is what the promise says. Staleness also begins sooner than the true age needs: the bound trails the truth by about two cuts. On 200 machines with a saturated network, seconds with a median freshness of 150 to 200 ms had 10 to 80% of queries marked stale.

## What failed

A gateway that was removed no longer vouches for its writes, so the leader waits until each primary has settled them. That was not enough. The same process could be admitted again, and its old writes then applied behind results that had been called fresh. The simulation found it. Admissions are now numbered, and a primary refuses a batch of an earlier one.
