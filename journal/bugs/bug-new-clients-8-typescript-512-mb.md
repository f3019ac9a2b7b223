# clients-8: TypeScript cannot take a result of over 512 MB

**Found by** a second independent test of the clients, run by a model.

**How it showed.** A query with 561 MB of objects was downloaded again and again, and ended with "No node answered".

**Cause.** The reply was made into one string, and V8 has none that long.

**Fix.** `parseBytes` reads a result's objects a megabyte at a time, for queries and for streams.

**Cost.** None. A line of changes is still read whole.

**Test.** "A result may be longer than a string", in `failures.test.js`.
