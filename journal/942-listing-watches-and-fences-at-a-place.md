# Listing watches, and the fences at a place

**Watches.** Gateways could report their dearest queries with each heartbeat, but then every cluster would pay, and the leader would hold riders' places. So the gateway that is called polls all others, and each looks through its queries once. Definitions are made again from the plans.

Hosts report the time of only their dearest parts. To report all would add an entry for each query. So the cost of a cheap query is only its gateway's share, and is too low.

The Java client of 0.7.0 matches receipts to watches by their order, so one that ends a query would break its stream. It is known by packing its results and not counting its frames. Its query is left idle and stale instead.

**Fences.** The ledger's grid already finds the fences near a report, so nothing new is kept. Among a million fences over 50 km by 50 km, with 12 hits on average, the search took 20 µs at the median and 48 µs at p99, in 50,000 calls on the catalog alone. A caller also waits for the read barrier, as for any list of fences.
