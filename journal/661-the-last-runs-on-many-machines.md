# The last runs of 0.6.0 on many machines

## The questions

One machine holds 200 or 1,000 processes only at a fiftieth of the load, and cannot carry more than about twice the full load. So these need separate machines:

1. What do the cheaper gateways, feeds and compiler flags gain on the 200 machines of [562](562-the-check-on-200-machines.md), with 200 and with 1,000 nodes? What do a lost leader and a lost zone cost there?
2. With the roles of [660](660-what-limits-large-machines.md), which is the highest load that 5, 15 and 45 machines of 8 cores keep fresh? Do five stay fresh when one is lost, and nine on hard traffic?
