# The questions for many machines, before the release

On 45 machines, 8.3 of 20 million writes a second applied, and twice the full load was stale ([961](961-where-the-time-goes-on-45-machines.md)).
Since then, clients are led past a starved gateway, and roles no longer spread in an overload ([990](990-a-starved-gateway.md)). Neither has run on separate machines.
One machine carries about twice the full load and has no links, so it cannot answer these:

1. On 1179ac69, which of `rush --density` 2, 5 and 10 do 45 machines of 8 cores keep fresh, and what fills first?
2. On the code of the release, what is the highest density that they keep fresh, with every object counted? What does the silent loss of a machine of each role cost there?

The goal names 45 machines, so no smaller cluster will do. The bench gets 20 with six cores, and one more checks the records.

The first three runs raised a further question, for the same 45 machines:

3. Healthy gateways rested in place of starved ones, since a node that stands by was linked to them. What does mending that gain? And do longer rounds, with fewer wake-ups, help on machines that lose CPU? One cluster takes three lengths in turn, so that all meet the same steal.

On the code of the release, these follow:

4. What do 5 and 15 such machines carry, and on how many cores for each update? They run side by side on the same 45, since the goal compares them.
5. Do 200 machines, 24 with four cores and 176 with one, meet the waits at the full load on 15 cores? Do 1,000 nodes on them stay fresh on 32, with every answer checked, and what does a lost leader cost?
   One machine holds 1,000 nodes only at a fiftieth of the load. No release since 0.6.0 has run there, so sleeping hosts and the planner's own thread have never met real links.
