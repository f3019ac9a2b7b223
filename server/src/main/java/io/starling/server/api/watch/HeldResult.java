package io.starling.server.api.watch;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.server.api.json.CentreJson;
import io.starling.server.api.json.ReadyMembers;
import io.starling.server.api.json.RoadJson;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** One standing query's {@link ReadyMembers} as they are now. */
final class HeldResult {
    static final int NO_NEWS = -1;
    static final int FETCH_STEPS = 4;

    /** A whole line repeats them all. */
    private static final int MOST_FETCHED = 12;

    private static final int QUERY_BYTES = 500;
    /** What a member costs beyond its own bytes. */
    private static final int MEMBER_BYTES = 40;

    /**
     * What the reader asked for.
     *
     * @param ranked a nearest query
     * @param measured a query with a centre
     * @param moves whether a new position, tag or mark is news
     * @param reports whether any new report is news too, where moves are
     * @param changes whether lines after the first hold only the news
     */
    record Wishes(
            String name,
            @Nullable Long version,
            boolean ranked,
            boolean measured,
            boolean moves,
            boolean reports,
            boolean changes) {}

    /** Shows where a key's search starts. */
    private static final class ByKey extends Int2ObjectOpenHashMap<byte[]> {
        private static final long serialVersionUID = 1;

        ByKey() {
            super(0);
        }

        int fetchKey(int wanted) {
            return key[HashCommon.mix(wanted) & mask];
        }

        byte @Nullable [] member(int slot) {
            return (byte[]) ((Object[]) value)[slot];
        }

        int fetchMember(int wanted) {
            return fetch(member(HashCommon.mix(wanted) & mask));
        }

        int fetchAll() {
            int sum = 0;
            for (int slot = 0; slot <= mask; slot++) {
                sum += fetch(member(slot));
            }
            return sum;
        }

        private static int fetch(byte @Nullable [] member) {
            return member == null ? 0 : member[0] + member[member.length / 2] + member[member.length - 1];
        }
    }

    final String name;
    final boolean ranked;
    final boolean moves;
    final boolean reports;
    final boolean changes;

    /** How each of its lines starts. */
    final byte[] lineStart;

    /** Its place in the stream's {@link Newsroom}. */
    int news = NO_NEWS;

    /** Whether the reader has had a result, and for a query that counts, which. */
    boolean told;

    int toldCount = ChangeReader.NO_COUNT;
    int count = ChangeReader.NO_COUNT;

    /** The fields of each line that name its map or its centre, and those that the reader last had. */
    byte[] heading = RoadJson.NONE;

    byte[] toldHeading = heading;

    private final boolean measured;
    private final ByKey byKey = new ByKey();
    private long memberBytes;

    HeldResult(Wishes wishes, byte[] lineStart) {
        name = wishes.name;
        ranked = wishes.ranked;
        measured = wishes.measured;
        moves = wishes.moves;
        reports = wishes.reports;
        changes = wishes.changes;
        this.lineStart = lineStart;
    }

    /** About what the heap holds for it. */
    long bytes() {
        return QUERY_BYTES + memberBytes;
    }

    static int bytesOf(byte[] member) {
        return MEMBER_BYTES + member.length;
    }

    Collection<byte[]> members() {
        return byKey.values();
    }

    /** Reads one step further on the way to a member, and returns anything. */
    int fetch(int step, int key) {
        return switch (step) {
            case 0 -> news;
            case 1 -> byKey.size() + lineStart.length;
            case 2 -> byKey.fetchKey(key);
            default -> changes || byKey.size() > MOST_FETCHED ? byKey.fetchMember(key) : byKey.fetchAll();
        };
    }

    /** Applies the change at which the reader was opened, and notes what it replaces. */
    void apply(ChangeReader change, ReadyMembers ready, News news) {
        while (change.next()) {
            switch (change.step()) {
                case RESET -> {
                    byKey.values().forEach(member -> onGone(member, news));
                    byKey.clear();
                    Change reset = ChangeReader.parseHeading(change.heading());
                    heading = reset.hasCenter() ? CentreJson.of(reset.getCenter()) : RoadJson.of(reset);
                }
                case LEFT -> onGone(byKey.remove(change.key()), news);
                case ENTERED -> put(change.key(), ready.entered(change.member(), measured), news);
                case MOVED -> {
                    byte[] before = byKey.get(change.key());
                    if (before == null) {
                        throw new IllegalStateException("Object " + change.key() + " moved but is no member");
                    }
                    put(change.key(), ready.moved(before, change.member(), measured), news);
                }
            }
        }
        count = change.count() == ChangeReader.NO_COUNT ? count : change.count();
    }

    private void put(int key, byte[] member, News news) {
        onGone(byKey.put(key, member), news);
        memberBytes += bytesOf(member);
        news.onCome(member);
    }

    private void onGone(byte @Nullable [] member, News news) {
        if (member != null) {
            memberBytes -= bytesOf(member);
            news.onGone(member);
        }
    }
}
