# wrong-43: a container's uptime shortened an outage

**Found by** the independent test of 0.7.0's deployment, run by a model.

**How it showed.** A node was stopped for 45 s, and started in a new container. It served a report whose 30 s to live had run out.

**Cause.** [A stop is measured by uptime](bug-wrong-30-clocks-across-a-stop.md) while the boot id stays the same. With a time namespace or lxcfs, `/proc/uptime` counts from the container's start, but the boot id is the machine's.

**Fix.** `MachineUptime` gives nothing if the process's time namespace shifts the boot time, or if `/proc/uptime` is on another file system than `/proc`. Such a node goes by the wall clocks, as after a reboot.

**Not chosen.** A namespace's offset could be subtracted. But a note that 0.7.0 wrote in that container lacks the correction, so the first start of this release would jump ahead by the machine's whole uptime, and expire everything.

**Test.** `MachineUptimeTest`, of which four cases failed before. A time namespace was also tried with real processes. lxcfs was not.
