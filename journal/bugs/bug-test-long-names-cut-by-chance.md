# The test of waiting errors depended on how its lines were cut

**Found by** running the port's tests while threads were stopped at random.

**How it showed.** In `ShortBuffersTest.errorsThatWaitCountWithTheirNames` the stream did not end. With lines sent in pieces of 4 to 45 kB, it failed in 8 of 8 runs.

**Cause.** The test was wrong. Five errors with names of 100,000 characters just fit. The stream ended only if a large piece of a request
was held at that moment too. Otherwise the later lines found no room and were skipped, as they should be, so no more names were counted.

**Fix.** The same 800,000 characters come as 200 names. A line of under 4 KiB is never skipped. The assertion is unchanged, and fails if a name counts at half its size.
