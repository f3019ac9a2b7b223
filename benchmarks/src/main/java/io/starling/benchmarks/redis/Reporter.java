package io.starling.benchmarks.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Timetable;
import io.starling.bench.plan.Traits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/**
 * Writes a share of the fleet's reports to Redis. Each partition has one key for free objects and one for busy ones, and gets one
 * GEOADD for each key and batch. Speeds, sequence numbers and expiry are left out.
 */
final class Reporter implements AutoCloseable {
    static final List<String> KEYS = List.of("busy", Traits.FREE);

    private final Fleet fleet;
    private final Strips strips;
    private final List<Connection> primaries;

    private final int index;
    private final int count;

    /** Each object's newest report, or null. All writers share it, and each has slices of its own. */
    private final Fix[] stored;

    /** The arguments of the next commands, by partition and key. */
    private final List<List<byte[]>> adds;

    private final List<List<byte[]>> removals;
    private long slicesSent;

    Reporter(Fleet fleet, Strips strips, List<Connection> primaries, Fix[] stored, int index, int count) {
        this.fleet = fleet;
        this.strips = strips;
        this.primaries = primaries;
        this.stored = stored;
        this.index = index;
        this.count = count;
        adds = lists(primaries.size() * KEYS.size());
        removals = lists(primaries.size() * KEYS.size());
    }

    /** Sends the reports that are due, a round at most, and waits for two synced copies. Returns how many. */
    int sendUntil(double time) {
        Timetable timetable = fleet.timetable();
        int reports = 0;
        for (int slices = 0; slices < timetable.slices(); slices++, slicesSent++) {
            int slice = (int) (slicesSent % timetable.slices());
            double due = timetable.dueTime(slice, (int) (slicesSent / timetable.slices()));
            if (due > time) {
                break;
            }
            if (slice % count == index) {
                for (int object = timetable.firstOf(slice);
                        object < timetable.firstOf(slice + 1);
                        object++, reports++) {
                    add(object, due);
                }
            }
        }
        flush(1);
        return reports;
    }

    void awaitAllCopies() {
        flush(RedisServers.COPIES - 1);
    }

    private void add(int object, double due) {
        Fix fix = new Fix();
        fleet.report(object, due, fix);
        byte[] id = fleet.ids().of(object).toByteArray();
        if (stored[object] != null && homeOf(stored[object]) != homeOf(fix)) {
            removals.get(homeOf(stored[object])).add(id);
        }
        adds.get(homeOf(fix)).addAll(List.of(degrees(fix.lonE7), degrees(fix.latE7), id));
        stored[object] = fix;
    }

    private void flush(int replicas) {
        int[] commands = new int[primaries.size()];
        for (int home = 0; home < adds.size(); home++) {
            commands[home / KEYS.size()] += send(home, Command.ZREM, removals) + send(home, Command.GEOADD, adds);
        }
        for (Connection primary : primaries) {
            primary.sendCommand(Command.WAITAOF, "1", String.valueOf(replicas), "0");
            RedisServers.replies(primary, 0);
        }
        for (int partition = 0; partition < primaries.size(); partition++) {
            RedisServers.replies(primaries.get(partition), commands[partition] + 1);
        }
    }

    private int send(int home, Command command, List<List<byte[]>> pending) {
        List<byte[]> arguments = pending.get(home);
        if (arguments.isEmpty()) {
            return 0;
        }
        arguments.add(0, KEYS.get(home % KEYS.size()).getBytes(US_ASCII));
        primaries.get(home / KEYS.size()).sendCommand(command, arguments.toArray(byte[][]::new));
        arguments.clear();
        return 1;
    }

    private int homeOf(Fix fix) {
        return strips.of(fix.lonE7 / 1e7) * KEYS.size() + (fleet.labels().isFree(fix) ? 1 : 0);
    }

    private static byte[] degrees(int e7) {
        return BigDecimal.valueOf(e7, 7).toPlainString().getBytes(US_ASCII);
    }

    private static List<List<byte[]>> lists(int count) {
        return Stream.<List<byte[]>>generate(ArrayList::new).limit(count).toList();
    }

    @Override
    public void close() {
        primaries.forEach(Connection::close);
    }
}
