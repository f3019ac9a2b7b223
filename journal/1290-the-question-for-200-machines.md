# The question for 200 machines

The brief's own size is 200 machines. There 0.8.0 was 1% stale at a p99 of 258 ms, and 0.7.0 never ran on the same ones ([1051](1051-the-release-on-many-machines.md)).
One machine holds that many nodes only at a fraction of the load, and has no links. So it cannot answer these:

1. Is `rush` at the full load fresh on 200 machines, with a p99 of 150 ms? Is it worse than on 0.7.0, in turn on the same ones?
2. Do 1,000 nodes on those machines keep to eight gateways, where only the large machines have `--api`? That was [K131](bugs/bug-k131-gateways-grow-among-small-nodes.md), whose fix has run only in the simulation.

The layout is that of 1051, so that the figures compare: 24 machines of four cores and 176 of one, in three zones. The bench gets three of eight cores.
