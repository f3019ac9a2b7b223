# Storms again

In `shortage` a tag turns rare and then common where tens of thousands of queries want it. [432](432-when-a-tag-turns.md) left it 0.5 to 0.8% stale at the full load.

## What it is not

I suspected the compiler, since a storm takes paths that no earlier settle took. But a second storm in one JVM costs the same as the first.
In the index alone, the hottest region wants 1.1 to 1.8 cores for about 0.3 s.

## Several threads for a region lost

A crowd on one spot cannot be divided by the map, but its queries can. In bf983968 a region dealt them into groups. Each group had grids of its own over the region's objects, and the crew settled the groups at once.

| `shortage` at the full load, in turn on one machine, one run each | Stale | p99, ms |
|---|---|---|
| With groups | 1.2% | 499 |
| Without | 0.67% | 291 |

With groups the host was still late enough for the gateways to move its queries away. One pair does not prove that they do harm, but it shows no gain.
Twice in an hour, too, code that only seemed to read the region turned out to write to a shared cache. So e120d418 took them out again.

## Less waiting showed no gain

A query that its gateway places again queues behind all that were put off. When the tag returns, it also waits for far parts, though its own box already has its answer.
I gave the put-off queries a queue of their own behind the new ones, and let a gateway narrow a query by its whole parts alone. Small tests showed both waits, and that they ended.

| `shortage` at 0.3, two nodes, every run | Stale | p99, ms |
|---|---|---|
| Without | about 0.03%, 0.09%, and 44% on a busy machine | not kept, 234, 3,456 |
| With | 0.00003%, 0.02%, 0.19% | 134, 142, 280 |
| With, and put-off queries also get what upkeep leaves of its time | 17%, 0.007% | 2,458, 189 |

The runs differ more than the builds do, and I could not explain the 17%. So neither is kept. The third row is ca5da2bf, which 237df880 takes out again. [612](612-how-far-to-look.md) tried it once more.

## What is left

One region's storm makes its whole host late. The gateways then move all of that host's parts, which costs more than the storm.
