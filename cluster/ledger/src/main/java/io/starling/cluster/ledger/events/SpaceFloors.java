package io.starling.cluster.ledger.events;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** For each space, its last event that {@link Thinning} has taken out of any record here. An empty file's name keeps that. */
final class SpaceFloors {
    private static final String PREFIX = "thinned-events-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "([0-9]{1,9})-([0-9]{1,18})");

    private final EventStore store;
    private final Map<Integer, Long> floors = new TreeMap<>();

    SpaceFloors(EventStore store) {
        this.store = store;
    }

    void recover(String name) {
        Matcher parts = NAME.matcher(name);
        if (parts.matches()) {
            floors.merge(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)), Math::max);
        }
    }

    boolean isEmpty() {
        return floors.isEmpty();
    }

    long of(int space) {
        return floors.getOrDefault(space, 0L);
    }

    /** Whatever the lane does next finds it on disk. */
    void raise(int space, long snapshot) {
        if (snapshot > of(space)) {
            store.renameEmptyFile(nameOf(space, of(space)), nameOf(space, snapshot));
            floors.put(space, snapshot);
        }
    }

    /** Takes a snapshot that is older than every file. */
    void forgetThrough(long snapshot) {
        List.copyOf(floors.keySet()).stream()
                .filter(space -> of(space) <= snapshot)
                .forEach(space -> {
                    String name = nameOf(space, of(space));
                    floors.remove(space);
                    store.onLane(0, disk -> disk.delete(name), () -> {});
                });
    }

    private static String nameOf(int space, long snapshot) {
        return PREFIX + space + "-" + snapshot;
    }
}
