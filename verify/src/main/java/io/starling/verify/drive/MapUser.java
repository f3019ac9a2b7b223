package io.starling.verify.drive;

import io.starling.client.RoadMaps;
import io.starling.roads.plain.Town;
import io.starling.verify.history.Towns;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Puts the run's road map, replaces it again and again, and deletes it at the end. */
final class MapUser {
    final String name;
    final List<Town> towns;

    private final RoadMaps maps;
    private CompletableFuture<?> put;
    private int puts;

    /** Waits until the cluster has the first. */
    MapUser(RoadMaps maps, String fleet, Box box) {
        this.maps = maps;
        name = Towns.name(fleet, (box.west() + box.east()) / 2, (box.south() + box.north()) / 2);
        towns = Towns.named(name);
        put = putNext();
        put.join();
    }

    /** One that fails changes nothing, or is in force. Answers say which. */
    synchronized void replace() {
        put = put.isDone() ? putNext() : put;
    }

    synchronized void delete() {
        put.handle((done, failure) -> true)
                .thenCompose(over -> maps.delete(name))
                .exceptionally(failure -> false)
                .join();
    }

    private CompletableFuture<?> putNext() {
        return maps.put(name, towns.get(puts++ % towns.size()).map.file());
    }
}
