# Thousands of HTTP streams

## The problem

A gateway stopped accepting connections at 5,000 streams. Each line of progress took a worker thread and then a task on the event loop, up to 25 times a second for each stream, and everything else queued behind those tasks.

## The steps

9,000 streams open within a second on a 1 GB node of three, on eight cores of a busy machine. The times are those of a bystander's writes until they show in its watch, from one to three runs each.

| Each with those above it | Worst while they open | Afterwards |
|---|---|---|
| Small rounds of lines run on the loop, with no generator kept for each stream | 770 to 950 ms | 170 to 230 ms |
| Mere progress is a chore that gives way after 1 ms, and supersedes unsent progress; two loops | 520 to 1,080 ms | 20 to 40 ms |
| One loop only accepts, and gRPC builds its transport only for its own connections | 510 to 780 ms | The same |
| At most 128 streams are starting at a time | 240 to 270 ms | The same |

The guess that setting up connections was the cost was half wrong. A profile of the burst showed cold code in every thread at once, and only pacing the starts moved it. The pace needs no clock: a stream has started when the gateway has answered it.

The loops still use about two cores for 9,000 streams, since each line is a system call and they write as often as the gateway gives them progress.

## Large inputs

HTTP bodies were already parsed on workers, but without a limit on how many at once, and gRPC parsed on the loop. Messages over 64 KiB now go to a worker, and inputs over 1 MiB take turns. Writes stay on the loop, which answers for their time.
