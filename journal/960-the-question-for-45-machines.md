# The question for 45 machines

Large machines now take [one role each](842-one-role-for-each-large-machine.md), and the stages are parallel. That has run only in the simulation, which gave a p99 of 91 ms at ten times the full load.
One machine carries about twice the full load, and has no links, so only separate machines can answer these:

1. Do 45 machines of 8 cores in three zones keep `rush --density 10` fresh, at a p99 of 150 ms, with default options?
2. If not, what is the most that they keep fresh, and what fills first?
3. At that load, what does the silent loss of a machine of each role cost?

The goal names 45 machines, so no smaller cluster will do. The bench gets 24 more, so that each plays under half of the full load, and one checks the records.
