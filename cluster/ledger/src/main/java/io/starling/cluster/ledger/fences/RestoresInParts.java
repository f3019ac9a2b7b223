package io.starling.cluster.ledger.fences;

import com.google.protobuf.ByteString;
import io.starling.cluster.wire.RestoreInParts;
import java.util.Collection;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The objects whose visits take several writes of a restore, between their first and their last.
 * The first leaves the others no news to see, so they go by what it found.
 */
final class RestoresInParts {
    private final TreeMap<Integer, RestoreInParts> bySlot = new TreeMap<>();

    boolean has(int slot) {
        return !bySlot.isEmpty() && bySlot.containsKey(slot);
    }

    /** Takes the backup's snapshot. A slot may have gone to another id since a restore that never ended. */
    Optional<RestoreNews> newsOf(int slot, ByteString id, long exported) {
        return Optional.ofNullable(bySlot.get(slot))
                .filter(kept -> kept.getId().equals(id) && kept.getExported() == exported)
                .map(kept -> new RestoreNews(
                        new Testimony(
                                kept.getWasHere(),
                                kept.getDates(),
                                kept.getFollows(),
                                kept.getOwn(),
                                kept.getBeginsVisits(),
                                kept.getSharedThrough()),
                        kept.getRestored(),
                        kept.getOtherFix(),
                        kept.hasLabels() ? new Traits(kept.getLabels(), kept.getFields()) : null));
    }

    void keep(int slot, ByteString id, long exported, RestoreNews news) {
        Testimony testimony = news.testimony();
        var kept = RestoreInParts.newBuilder()
                .setSlot(slot)
                .setId(id)
                .setExported(exported)
                .setWasHere(testimony.wasHere())
                .setDates(testimony.dates())
                .setFollows(testimony.follows())
                .setOwn(testimony.own())
                .setBeginsVisits(testimony.beginsVisits())
                .setSharedThrough(testimony.sharedThrough())
                .setRestored(news.restored())
                .setOtherFix(news.otherFix());
        Traits earlier = news.earlier();
        if (earlier != null) {
            kept.setLabels(earlier.labels()).setFields(earlier.fields());
        }
        add(kept.build());
    }

    void add(RestoreInParts kept) {
        bySlot.put(kept.getSlot(), kept);
    }

    void end(int slot) {
        if (has(slot)) {
            bySlot.remove(slot);
        }
    }

    Collection<RestoreInParts> all() {
        return bySlot.values();
    }
}
