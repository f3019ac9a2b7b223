# Which queries are dear

In stale runs `status` named as dearest some queries that took 0%. There were three causes.

| Cause | Remedy |
|---|---|
| Shares were rounded to whole percents. | Small ones have two digits. |
| A host that was short of time ended a part of its 500 dearest queries in each region, however little they cost. An ordinary query takes about 2 µs a second by the index's prices, and 4 to start, so that only added work. | A query is dear from 8 µs a second, and no other is ended. The excess is now a share of all queries' cost, so where dear ones are the cause, enough of them go. |
| What is dear in these loads is a kind of query, such as 60,000 with one filter, and never a single one. | The gateway samples its parts by their traffic, and adds up the nearest queries that differ only in their place. |

I first chose 20 µs. A test then showed that a dear query which has just come back is not yet known as such, since its cost is counted from its start.

A region also read all its queries to find the dearest: every 2 s, and every 100 ms while it was short of time. It now notes a query when its cost passes the mark.

**Left:** hosts report single queries only, so a kind that is dear at the hosts but sends little is not named. The upkeep of grids is charged to no query.
