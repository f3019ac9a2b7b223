package io.starling.cluster.ledger.catalog;

import com.google.protobuf.ByteString;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.FenceGraves;
import io.starling.cluster.wire.SpaceGraves;
import io.starling.cluster.wire.StoredGraves;
import io.starling.model.GravePairs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A lot of deletions as {@link GravePairs}, which take a twentieth of an {@link Edition} each. */
final class Graves {
    // These are part of the disk format.
    private static final int PLOT_WEIGHT = 16;
    private static final int SOURCE_WEIGHT = 120;

    /** Those of a lot that have one space, and came from one backup or from none. */
    record Plot(int space, @Nullable BackupId source, ByteString pairs) {}

    private Graves() {}

    static StoredGraves of(List<Edition> deletions) {
        Map<Integer, Map<Optional<BackupId>, Map<String, Long>>> versions = new TreeMap<>();
        for (Edition each : deletions) {
            versions.computeIfAbsent(each.space, space -> new LinkedHashMap<>())
                    .computeIfAbsent(Optional.ofNullable(each.source), source -> new HashMap<>())
                    .put(each.name, each.version);
        }
        List<Plot> plots = new ArrayList<>();
        versions.forEach((space, bySource) -> bySource.forEach(
                (source, byName) -> plots.add(new Plot(space, source.orElse(null), GravePairs.encode(byName)))));
        return of(
                plots, deletions.stream().mapToLong(each -> each.snapshot).max().orElse(0));
    }

    /** Takes them by rising space. */
    static StoredGraves of(List<Plot> plots, long snapshot) {
        var lot = StoredGraves.newBuilder().setSnapshot(snapshot);
        ByteString pairs = ByteString.EMPTY;
        for (Plot plot : plots) {
            if (plot.source != null) {
                lot.putSources(lot.getSpacesCount(), plot.source);
            }
            pairs = pairs.concat(plot.pairs);
            lot.addSpaces(plot.space).addEnds(pairs.size());
        }
        // In one array, or else each search would copy them.
        return lot.setPairs(ByteString.copyFrom(pairs.toByteArray())).build();
    }

    static long weight(StoredGraves lot) {
        return lot.getPairs().size()
                + (long) PLOT_WEIGHT * lot.getSpacesCount()
                + (long) SOURCE_WEIGHT * lot.getSourcesCount();
    }

    /** Takes a space that the lot has. */
    static List<Plot> plotsOf(StoredGraves lot, int space) {
        int index = Collections.binarySearch(lot.getSpacesList(), space);
        while (index > 0 && lot.getSpaces(index - 1) == space) {
            index--;
        }
        List<Plot> plots = new ArrayList<>(1);
        for (; index < lot.getSpacesCount() && lot.getSpaces(index) == space; index++) {
            plots.add(new Plot(space, lot.getSourcesMap().get(index), pairs(lot, index)));
        }
        return plots;
    }

    static List<SpaceGraves> exported(StoredGraves lot) {
        return IntStream.range(0, lot.getSpacesCount())
                .mapToObj(index -> SpaceGraves.newBuilder()
                        .setSpace(lot.getSpaces(index))
                        .setGraves(FenceGraves.newBuilder()
                                .setSnapshot(lot.getSnapshot())
                                .setPairs(pairs(lot, index)))
                        .build())
                .toList();
    }

    private static ByteString pairs(StoredGraves lot, int plot) {
        return lot.getPairs().substring(plot == 0 ? 0 : lot.getEnds(plot - 1), lot.getEnds(plot));
    }
}
