# A launcher that asks the JVM

The launcher counted the machine's cores, and its flag files fixed some heap sizes. A node on one core of a CPU set got the flags of a large machine. A small node had a
heap limit of 1 GB in any container. `-Xmx320m`, or any other collector, stopped a node from starting, and `JAVA_TOOL_OPTIONS` lost against the package's flags.

| Option | Verdict |
|---|---|
| Read the cgroup's files in the shell | Not built. It would repeat the JVM's logic for two versions of cgroups, and miss `-XX:MaxRAM` and `-XX:ActiveProcessorCount`. |
| Use only flags that are ratios | Used for the limits. The young generation needs a fixed size, since a pause does not depend on the heap. |
| Start a JVM with all the user's flags, and read what it chose | Not built. Agents would run twice, and logs would rotate. |
| Start one with just the flags for sizes | Chosen. It costs one `java -version` for a node or a long command, and nothing for a short one. |

The flags of each collector are now in a file of their own, which is left out if the user picks another. A small node that was filled with ids under a limit of 512 MiB
refused new ones at 440,000, with 291 MiB resident.

An agent may look a name up before the program has shortened the JVM's cache of names. So the launcher now gives those two settings in a security file.
