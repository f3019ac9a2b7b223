# JSON beside its floor

## The problem

What JSON costs a gateway beyond gRPC should be within twice what Jackson's streaming API alone takes for those lines, plus an
empty HTTP exchange on Netty for a single write. `benchmarks/json` runs the real port before a made-up gateway with a beat of 8 ms,
and counts the CPU time of the port's threads. It leaves out the collector's threads, so it also prints the garbage. Jackson is
timed at its best, with everything in the cache. The script and its sources in `benchmarks/json-cost` were deleted in 0.8.0, and their last state is in 5e7b3ac8.

## Results

Nanoseconds for each write or result, one run each on eight pinned cores of a busy machine. The floors move with the machine,
so each run has its own.

| | Before: beyond gRPC | Allowed | Garbage, bytes | After: beyond gRPC | Allowed | Garbage, bytes |
|---|---|---|---|---|---|---|
| Writes in batches of 1,000 | 2,032 | 1,412 | 1,880 | 1,318 | 1,640 | 281 |
| Single writes, 200 callers | 74,161 | 21,148 | 23,348 | 14,501 | 30,689 | 4,883 |
| Results over a WebSocket, as changes | 5,235 | 1,873 | 2,665 | 2,108 | 2,162 | 213 |
| The same, with whole lines for nearest queries | 6,533 | 3,116 | 2,993 | 2,422 | 2,797 | 214 |

The margin for changes is within the noise. Each row's changes were made together, but for the last step below.

## Writes

- A parser for each line, and a message for each write, were most of the garbage. Lines now share a parser for as long as each is
  exactly one good object, and go straight into the encoded request. Any other line is read again alone, so its error is what it
  was. A seeded test checks that a damaged body means the same both ways. A scanner of our own would be quicker than the floor, but is a second
  parser to keep right.
- A single write changed threads four times. A request now stays on its event loop while it has under 64 KiB to work through, and
  moves to a worker by itself when more queues up. What is left is mostly the kernel's send.
- The first version of that rule counted only bytes. But a bad line costs some 20 µs, however short, so 64 KiB of them could have held a
  loop for over half a second. A line now weighs 512 bytes besides its own.
- Replies to a batch wait as ids and outcomes. Only beyond 10,000 lines do they go to a file.

## Results

- Each change made strings, maps and lists to work out what was news. Now a member that is replaced goes on a list, its successor on
  another, and the two are matched by id when the line is due. The lists are used again.
- Lines are written into one buffer for each thread, and get their WebSocket headers while they are copied for the socket.
- Then a third of the time was cache misses: the query, its map, the key and the member, one after another. Fetching them for 32
  results at a time took whole lines from 4,021 to 2,422 ns, and changes from 2,384 to 2,108. Jackson's times fell by 38% and 15%
  between those two runs, so that gain is not shown apart from the machine's.

The client's `Members` would have saved a structure, but it knows only the last change, and a slow reader needs the sum of many.
