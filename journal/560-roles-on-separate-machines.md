# Roles on separate machines

## The question

0.5.0 was 80% stale on five machines of 8 cores, and on 15 it gave way at three times the full load, since six ledger nodes' links were full.
A report now takes 185 bytes and not 473, and links have flow control. One machine of 32 cores cannot carry twice the full load, so only separate ones can tell:

1. Do five such machines carry 1.5 times the full load, and 15 four times?
2. Which thread or link of which role gives way first?

The smallest cluster for that is 15 servers and four machines for the bench.
