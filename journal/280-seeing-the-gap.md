# Seeing the gap

## The problem

The main path took six times its floor, and nothing said where. CPU time by thread does not, since one thread does several
stages, and the bench itself kept stalls going.

## The bench's probes

A probe waits until one query's result covers one write. Each progress made the library's thread look at every open probe, up to 1,500.
Late results mean more open probes, so the thread fell further behind. On 200 machines that took two thirds of its time.

| Option | Verdict |
|---|---|
| Draw fewer probes when results are late | No: the late ones would be missing from the percentiles. |
| Look only at the oldest | No: queries are late one by one, so a later probe's time would read too long without a bound. |
| **24 looks for each probe on the library's thread, and then another thread's at a fixed rate** | Chosen. The cost is the same however late results are, and a time can only read too long. |

The listener also took two cache misses of the bench's own for each result, which were counted as the library's: 13% of the watch
threads in a profile. It is now a small object, with a filter of 16 KB before the table of probes. That lowers
`clientLibraryCores` without making the library cheaper, by up to that share of its results' time.

## Stages

`benchmarks/stages` attaches a sampling profiler, sorts each sample by its innermost known frame, and shares the kernel's CPU counts out
by those. Timers around each stage were the other option. They cost a call each, and cannot see the kernel, the collector or the compiler.
The milliseconds come from histograms of each snapshot's age at five points, which are always on.

## Where the first roofline is wrong

- **It takes a line that is fetched among others to cost 8 to 19 ns.** That holds for one thread on a quiet machine. With five nodes and the bench at work
  it is about 40: the client's loop for results takes 350 ns alone, and 570 to 900 under the full load. So the floor, which runs its stages on one
  thread in turn, is lower than its own loops would be beside each other.
- **The floor's client calls no listener and decodes no protobuf.** A listener is one more object to miss for each result.
- **Machines differ more than twofold.** In one comparison the host withheld 430 to 1,540 core-seconds from each run of about 90 s, and both builds
  collapsed in every run. Such runs say nothing, so each figure here comes with a host that withheld little.
