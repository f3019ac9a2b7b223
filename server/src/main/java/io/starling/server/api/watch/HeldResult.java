package io.starling.server.api.watch;

import io.starling.api.ChangeReader;
import io.starling.server.api.json.ReadyMembers;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One standing query's {@link ReadyMembers} as they are now. */
final class HeldResult {
    static final int NO_NEWS = -1;

    private static final int QUERY_BYTES = 500;
    /** What a member costs beyond its own bytes. */
    private static final int MEMBER_BYTES = 40;

    /**
     * What the reader asked for.
     *
     * @param ranked a nearest query
     * @param measured a query with a centre
     * @param moves whether a new position, tag or mark is news
     * @param changes whether lines after the first hold only the news
     */
    record Wishes(
            String name, @Nullable Long version, boolean ranked, boolean measured, boolean moves, boolean changes) {}

    final String name;
    final boolean ranked;
    final boolean moves;
    final boolean changes;

    /** How each of its lines starts. */
    final byte[] lineStart;

    /** Its place in the stream's {@link Newsroom}. */
    int news = NO_NEWS;

    /** Whether the reader has had a result, and for a query that counts, which. */
    boolean told;

    int toldCount = ChangeReader.NO_COUNT;
    int count = ChangeReader.NO_COUNT;

    private final boolean measured;
    private final Int2ObjectOpenHashMap<byte[]> byKey = new Int2ObjectOpenHashMap<>(0);
    private long memberBytes;

    HeldResult(Wishes wishes, byte[] lineStart) {
        name = wishes.name;
        ranked = wishes.ranked;
        measured = wishes.measured;
        moves = wishes.moves;
        changes = wishes.changes;
        this.lineStart = lineStart;
    }

    /** About what the heap holds for it. */
    long bytes() {
        return QUERY_BYTES + memberBytes;
    }

    Collection<byte[]> members() {
        return byKey.values();
    }

    /** Applies the change at which the reader was opened, and notes what it replaces. */
    void apply(ChangeReader change, ReadyMembers ready, News news) {
        while (change.next()) {
            switch (change.step()) {
                case RESET -> {
                    byKey.values().forEach(member -> onGone(member, news));
                    byKey.clear();
                }
                case LEFT -> onGone(byKey.remove(change.key()), news);
                case ENTERED -> put(change.key(), ready.entered(change, measured), news);
                case MOVED -> {
                    byte[] before = byKey.get(change.key());
                    if (before == null) {
                        throw new IllegalStateException("Object " + change.key() + " moved but is no member");
                    }
                    put(change.key(), ready.moved(before, change, measured), news);
                }
            }
        }
        count = change.count() == ChangeReader.NO_COUNT ? count : change.count();
    }

    private void put(int key, byte[] member, News news) {
        onGone(byKey.put(key, member), news);
        memberBytes += MEMBER_BYTES + member.length;
        news.onCome(member);
    }

    private void onGone(byte @Nullable [] member, News news) {
        if (member != null) {
            memberBytes -= MEMBER_BYTES + member.length;
            news.onGone(member);
        }
    }
}
