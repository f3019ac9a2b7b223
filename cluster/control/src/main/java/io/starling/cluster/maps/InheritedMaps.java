package io.starling.cluster.maps;

import io.starling.cluster.wire.MapCatalog;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** The catalog with which a recovered cluster begins. */
public final class InheritedMaps {
    private InheritedMaps() {}

    /**
     * The newest of those that are left, without the maps of spaces that are lost, whose numbers go to the next new ones. Its
     * version is above all that a survivor remembers. It is empty if there has never been a map.
     */
    public static Optional<MapCatalog> of(Stream<MapCatalog> left, int lastSpace, long snapshot) {
        return left.filter(catalog -> catalog.getVersion() != 0)
                .max(Comparator.comparingLong(MapCatalog::getVersion))
                .map(newest -> newest.toBuilder()
                        .setVersion(Math.max(snapshot, newest.getVersion() + 1))
                        .clearEntries()
                        .addAllEntries(newest.getEntriesList().stream()
                                .filter(entry -> entry.getSpace() <= lastSpace)
                                .toList())
                        .build());
    }
}
