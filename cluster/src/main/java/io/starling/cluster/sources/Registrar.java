package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.api.v1.Watermark;
import io.starling.cluster.state.SourceRegistry;
import io.starling.cluster.wire.SourceRecord;
import io.starling.cluster.wire.SourceRecord.Phase;
import io.starling.cluster.wire.StateEntry;
import io.starling.model.BadInput;
import io.starling.model.SourceRules;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Works out how one cut changes the registry. A word that was said before a source was registered or retired cannot undo
 * that, however late it comes, since it names an earlier snapshot.
 */
final class Registrar {
    /** An older word to end may be that of a former run, and must not retire the source of the present one. */
    private static final long END_HOLDS_MICROS = SECONDS.toMicros(5);

    private final StateEntry.Builder entry;
    private SourceRegistry registry;

    Registrar(SourceRegistry committed, StateEntry.Builder entry) {
        this.registry = committed;
        this.entry = entry;
    }

    /** As it will be once the cut is committed. */
    SourceRegistry registry() {
        return registry;
    }

    /** Throws {@link BadInput} if the word can have no effect. */
    void take(Watermark word) {
        SourceRecord before = registry.named(word.getSource());
        Phase phase = word.getSnapshot() == 0 ? before.getPhase() : word.getEnd() ? Phase.RETIRED : Phase.REGISTERED;
        boolean late = word.getSnapshot() < before.getSince()
                || (word.getEnd() && entry.getSnapshot() - word.getSnapshot() > END_HOLDS_MICROS);
        if (late && phase != before.getPhase()) {
            throw BadInput.of(
                    "the snapshot is too old to %s the source %s; send that of a new reply",
                    word.getEnd() ? "end" : "register again", BadInput.quote(SpacePrefix.plain(word.getSource())));
        }
        boolean begins = phase != before.getPhase() || (word.getEnd() && !late);
        int parts = word.getSnapshot() == 0 ? 0 : Math.max(1, word.getParts());
        SourceRecord.Builder change = SourceRecord.newBuilder()
                .setName(word.getSource())
                .setPhase(phase)
                .setSince(begins ? entry.getSnapshot() : before.getSince())
                .setParts(phase == Phase.REGISTERED ? Math.max(before.getParts(), parts) : 0);
        int bookmarks = before.getBookmarksCount();
        for (var bookmark : word.getBookmarksMap().entrySet()) {
            String stored = before.getBookmarksOrDefault(bookmark.getKey(), "");
            bookmarks += stored.isEmpty() ? 1 : 0;
            if (!stored.equals(bookmark.getValue())) {
                change.putBookmarks(bookmark.getKey(), bookmark.getValue());
            }
        }
        if (begins || change.getParts() != before.getParts() || change.getBookmarksCount() > 0) {
            makeRoom(word.getSource(), Math.max(change.getParts(), bookmarks));
            add(change.build());
        }
    }

    /** Forgets retired sources, those that have been so for longest first. */
    private void makeRoom(String name, int size) {
        List<SourceRecord> others = new ArrayList<>(registry.all());
        others.removeIf(other -> other.getName().equals(name));
        others.sort(Comparator.comparing(SourceRecord::getPhase).thenComparing(SourceRecord::getSince));
        int parts = size + others.stream().mapToInt(Registrar::sizeOf).sum();
        int forgotten = 0;
        while (parts > SourceRules.PARTS || others.size() - forgotten >= SourceRules.SOURCES) {
            if (forgotten == others.size() || others.get(forgotten).getPhase() == Phase.REGISTERED) {
                throw BadInput.of(
                        "%s would exceed the limit of %d sources with %d parts in all; retire others first",
                        BadInput.quote(SpacePrefix.plain(name)), SourceRules.SOURCES, SourceRules.PARTS);
            }
            parts -= sizeOf(others.get(forgotten++));
        }
        forget(others.subList(0, forgotten));
    }

    void forgetSpace(int space) {
        forget(registry.all().stream()
                .filter(each -> SpacePrefix.spaceOf(each.getName()) == space)
                .toList());
    }

    private void forget(List<SourceRecord> sources) {
        for (SourceRecord other : sources) {
            add(SourceRecord.newBuilder()
                    .setName(other.getName())
                    .setPhase(Phase.FORGOTTEN)
                    .build());
        }
    }

    private static int sizeOf(SourceRecord record) {
        return Math.max(record.getParts(), record.getBookmarksCount());
    }

    private void add(SourceRecord change) {
        registry = entry.getSourcesCount() == 0 ? registry.copy() : registry;
        registry.apply(change);
        entry.addSources(change);
    }
}
