package io.starling.cluster.ledger.catalog;

import io.starling.cluster.wire.CommonRow;
import io.starling.model.FenceRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fences as they were after so many editions, however the catalog goes on. Making it copies one array. */
public final class CatalogImage {
    private final List<@Nullable Edition> editions;
    private final long count;

    CatalogImage(List<@Nullable Edition> editions, long count) {
        this.editions = new ArrayList<>(editions);
        this.count = count;
    }

    public int slots() {
        return editions.size();
    }

    /** The put of a fence, or a deletion or some graves that still count at this snapshot. */
    public List<CommonRow> rows(int slot, long snapshot) {
        Edition edition = editions.get(slot);
        if (edition == null
                || !edition.holdsAt(count)
                || (edition.shape == null && snapshot - edition.snapshot >= FenceRules.DELETION_MICROS)) {
            return List.of();
        }
        return edition.isGraves()
                ? Graves.exported(edition.graves).stream()
                        .map(graves -> CommonRow.newBuilder().setGraves(graves).build())
                        .toList()
                : List.of(edition.stored().getRow());
    }
}
