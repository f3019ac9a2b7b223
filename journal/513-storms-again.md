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

## What is left

One region's storm makes its whole host late. The gateways then move all of that host's parts, which costs more than the storm.
