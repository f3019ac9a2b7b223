# strict-1: `status` did not say that writes wait for a disk

**Found by** an independent check of the tests for two machines, run by a model.

**How it showed.** The only node of a second machine had a stalled disk, or was still reading it. All writes ended `unknown`, and `status` looked like a harmless catch-up.

**Cause.** The line "Writes wait" counted every copy whose node was not silent.

**Fix.** It leaves out those that wait for their disks, by the test that lists a stand-in for them, and names the nodes. That also covers two stalled disks on three machines.

**Cost.** None.

**Tests.** `theStatusSaysThatWritesWait...` in `TwoMachinesTest`, and `theStatusNamesThoseForWhoseDisksWritesWait` in `CrashLoopsTest`.
