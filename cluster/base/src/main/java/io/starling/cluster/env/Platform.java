package io.starling.cluster.env;

import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** What a node's actors run on. */
public interface Platform extends Spawner {
    /** The most that the process's heap can hold. */
    long heapBytes();

    NodeRoom room();

    /** The cores that it may use. */
    default int cores() {
        return 1;
    }

    /** The folder for road maps, which this call may create. Any thread may ask. */
    Disk mapFolder();

    /** The cores of its machine, which other nodes may share. */
    default int machineCores() {
        return 1;
    }

    /** A message of this size fills a packet on its networks. */
    default int packetBytes() {
        return 1500;
    }

    /** The nodes to which a connection has failed in the last three seconds. May be called from any thread. */
    List<String> unreachable();

    /** The nodes for which live messages have had to wait for much of the last second. Any thread may ask. */
    default List<String> backlogged() {
        return List.of();
    }

    /** May be called from any thread. */
    Usage usage();

    /** Empty where the system does not tell. */
    default Optional<Uptime> uptime() {
        return Optional.empty();
    }

    /** For how long the machine has run, by a clock that nobody can set. Each boot has another id. */
    record Uptime(UUID boot, long micros) {}

    /** What the process has used since it started. */
    record Usage(long cpuMicros, long residentBytes, long messagesSent) {}
}
