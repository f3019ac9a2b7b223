# What an open map costs, and finding far objects

In one run under the full load, with five nodes on 28 cores at `e9db404`, the page drew its sample of 4,000,000 objects
2 s after the browser started. Each second's p99 freshness was 55 to 87 ms with the map open or closed, and the nodes took
12.5 cores against 12.2 to 12.4. The exception was the two seconds in which it opened: 458 and 429 ms, on 17 to 19 cores,
with up to 4% of results stale. Its later scans did not show.

"Show all" took its box from a sample of 1,000 objects, so it missed a lone far vehicle nearly always. A query for all
objects would be exact, but is hundreds of megabytes. It now counts what lies outside the box, samples 1,000 of those,
widens the box and repeats until the sample is everything. Each round leaves some tenths of a percent outside, so
millions take three or four. The first view still trims the outermost 1%, since one stray fix should not decide it.
