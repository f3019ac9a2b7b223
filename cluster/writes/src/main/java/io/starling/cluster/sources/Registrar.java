package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.api.v1.Watermark;
import io.starling.cluster.state.SourceRegistry;
import io.starling.cluster.wire.SourceRecord;
import io.starling.cluster.wire.SourceRecord.Phase;
import io.starling.cluster.wire.StateEntry;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.RequestIds;
import io.starling.model.SourceRules;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Works out how one cut changes the registry. A word that was said before a source was registered or retired cannot undo
 * that, however late it comes, since it names an earlier snapshot. Bookmarks are ordered in the same way.
 */
final class Registrar {
    /** An older word to end may be that of a former run, and must not retire the source of the present one. */
    private static final long END_HOLDS_MICROS = SECONDS.toMicros(5);

    private static final int MOST_REQUESTS = 16;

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
        long seen = word.getSeen() != 0 ? word.getSeen() : word.getSnapshot();
        long request = word.getEnd() ? RequestIds.hash(word.getRequestId()) : 0;
        boolean late = Math.min(seen, word.getSnapshot()) < before.getSince()
                || before.getEndedByList().contains(request)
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
                .setFloor(before.getFloor())
                .setSince(begins ? entry.getSnapshot() : before.getSince())
                .setParts(phase == Phase.REGISTERED ? Math.max(before.getParts(), parts) : 0);
        List<Long> endedBy = new ArrayList<>(before.getEndedByList());
        if (begins && request != 0) {
            endedBy.add(request);
        }
        change.addAllEndedBy(endedBy.subList(Math.max(0, endedBy.size() - MOST_REQUESTS), endedBy.size()));
        int bookmarks = before.getBookmarksCount();
        for (var bookmark : word.getBookmarksMap().entrySet()) {
            int part = bookmark.getKey();
            String stored = before.getBookmarksOrDefault(part, "");
            if (isOvertaken(word, before.getBookmarksSeenOrDefault(part, before.getFloor()))) {
                if (stored.isEmpty()) {
                    throw new BadInput("the snapshot is too old to save these bookmarks; send that of a new reply");
                }
            } else if (word.getSeen() != 0 || !stored.equals(bookmark.getValue())) {
                bookmarks += stored.isEmpty() ? 1 : 0;
                change.putBookmarks(part, bookmark.getValue());
                change.putBookmarksSeen(part, seen != 0 ? seen : entry.getSnapshot() - 1);
            }
        }
        if (begins || change.getParts() != before.getParts() || change.getBookmarksCount() > 0) {
            makeRoom(word.getSource(), Math.max(change.getParts(), bookmarks));
            add(change.build());
        }
    }

    /** A sender may use one {@code snapshot} for many words, but one {@code seen} for just one. */
    private static boolean isOvertaken(Watermark word, long storedSeen) {
        return word.getSeen() != 0
                ? word.getSeen() <= storedSeen
                : word.getSnapshot() != 0 && word.getSnapshot() < storedSeen;
    }

    /** Forgets retired sources, those that have been unchanged for longest first. A space begins with its own. */
    private void makeRoom(String name, int size) {
        List<SourceRecord> others = new ArrayList<>(registry.all());
        others.removeIf(other -> other.getName().equals(name));
        others.sort(Comparator.comparing(SourceRecord::getPhase).thenComparing(Registrar::lastChange));
        List<SourceRecord> rivals = others.stream()
                .filter(other -> SpacePrefix.spaceOf(other.getName()) == SpacePrefix.spaceOf(name))
                .toList();
        List<SourceRecord> gone = new ArrayList<>(surplus(name, size, rivals, 1));
        others.removeAll(gone);
        gone.addAll(surplus(name, size, others, Limits.SPACE_SHARES));
        forget(gone, true);
    }

    /** Which of the others must go, so that the rest and this source fit into so many spaces' shares. */
    private static List<SourceRecord> surplus(String name, int size, List<SourceRecord> others, int shares) {
        int parts = size + others.stream().mapToInt(Registrar::sizeOf).sum();
        int forgotten = 0;
        while (parts > shares * SourceRules.PARTS || others.size() - forgotten >= shares * SourceRules.SOURCES) {
            if (forgotten == others.size() || others.get(forgotten).getPhase() == Phase.REGISTERED) {
                throw BadInput.of(
                        "%s would exceed the limit of %d sources with %d parts in all; retire others first",
                        BadInput.quote(SpacePrefix.plain(name)),
                        shares * SourceRules.SOURCES,
                        shares * SourceRules.PARTS);
            }
            parts -= sizeOf(others.get(forgotten++));
        }
        return others.subList(0, forgotten);
    }

    void forgetSpace(int space) {
        forget(
                registry.all().stream()
                        .filter(each -> SpacePrefix.spaceOf(each.getName()) == space)
                        .toList(),
                false);
    }

    private void forget(List<SourceRecord> sources, boolean leavesFloor) {
        for (SourceRecord other : sources) {
            add(SourceRecord.newBuilder()
                    .setName(other.getName())
                    .setPhase(Phase.FORGOTTEN)
                    .setSince(leavesFloor ? lastChange(other) : 0)
                    .build());
        }
    }

    private static long lastChange(SourceRecord record) {
        return record.getBookmarksSeenMap().values().stream().reduce(record.getSince(), Math::max);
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
