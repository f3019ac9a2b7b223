package io.starling.cluster.ledger.catalog;

import io.starling.api.v1.Fence;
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

    public Optional<Fence> fence(int slot) {
        return Optional.ofNullable(editions.get(slot))
                .filter(edition -> edition.holdsAt(count) && edition.shape != null)
                .map(edition -> edition.stored().getRow().getPut());
    }
}
