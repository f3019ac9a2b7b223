# Copies did not catch up behind a broken or slow link

Found by the independent tests of histories and of earlier leads, run by models.

**How it showed.** With one link between two followers broken, shards lacked an up-to-date copy for as long as that lasted. Behind a link of 20 Mbit/s
or less, an emptied node never got its copies, and filled the link.

**Cause.** `BatchGaps` had one turn for all shards, whose peers are in different orders, so some always asked over the broken link, and each miss
moved all the others. `ImageFetcher` asked again after 300 ms and gave up after 1 s, so a slow link carried only chunks that nobody awaited any more.

**Fix.** `BatchGaps` remembers which peer failed last, and asks the other. `ImageFetcher` doubles its patience whenever a chunk comes that was only late,
up to 5 s, and the peer keeps the image for as long. A dead peer sends no late chunk, so it is left as quickly as before.

**Cost.** A peer holds an abandoned image for up to 16 s, in place of 2. Below about 1 Mbit/s, three chunks still take too long.

**Test.** `CatchingUpTest`.
