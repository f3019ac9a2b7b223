# 0.6.0 on 200 machines

## The question

The user runs 200 machines, and tests with 1,000 nodes on them. One machine holds 1,000 processes only at a fiftieth of the load, and the simulation has no collector, cold code or real links.
Flow control, the reserve of hosts, the new relays and the quick first cuts have not run at that size. Do they meet the waits at the full load, on how many cores, and what do a lost leader, a lost zone and a restart of all cost?

The machines are as in [265](265-the-check-on-200-machines.md): 24 with four cores and 176 with one, and four more for the bench.
