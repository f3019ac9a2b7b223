package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.FenceOp;
import io.starling.model.FenceRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

    /** The put of a fence, or a deletion that still counts at this snapshot. */
    public Optional<FenceOp> lastOp(int slot, long snapshot) {
        return Optional.ofNullable(editions.get(slot))
                .filter(edition -> edition.holdsAt(count) && !edition.isGraves())
                .filter(edition -> edition.shape != null || snapshot - edition.snapshot < FenceRules.DELETION_MICROS)
                .map(edition -> edition.stored().getRow())
                .map(row -> row.hasPut()
                        ? FenceOp.newBuilder().setPut(row.getPut()).build()
                        : FenceOp.newBuilder().setDelete(row.getDelete()).build());
    }
}
