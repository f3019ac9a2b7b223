package io.starling.server.api.watch;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.ChangeReader;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.ReadyMembers;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes a result's line, if its {@link News} are any to the reader. It keeps nothing from one call to the next. */
final class ResultLines {
    private static final byte[] SNAPSHOT = ascii(",\"snapshot\":");
    private static final byte[] STALE = ascii(",\"stale\":true");
    private static final byte[] FRESH = ascii(",\"stale\":false");
    private static final byte[] COUNT = ascii(",\"count\":");
    private static final byte[] OBJECTS = ascii(",\"objects\":[");
    private static final byte[] ENTERED = ascii(",\"entered\":[");
    private static final byte[] MOVED = ascii("],\"moved\":[");
    private static final byte[] LEFT = ascii("],\"left\":[");
    private static final byte[] END = ascii("]}\n");

    /** By id, because a reset may give an object another key. */
    private final ObjectOpenCustomHashSet<byte[]> gone = new ObjectOpenCustomHashSet<>(2, ReadyMembers.BY_ID);

    private final List<byte[]> entered = new ArrayList<>();
    private final List<byte[]> moved = new ArrayList<>();
    private final List<byte[]> left = new ArrayList<>();
    private final ByteBuilder digits = new ByteBuilder();
    private long digitsSnapshot = -1;

    void write(HeldResult result, News news, LineOutput output) throws IOException {
        if (result.count != result.toldCount || (result.count != ChangeReader.NO_COUNT && isNews(result))) {
            start(result, news, output).add(COUNT).whole(result.count).add('}').add('\n');
        } else if (result.count == ChangeReader.NO_COUNT) {
            sortOut(result, news);
            if (result.told && result.changes) {
                writeChanges(result, news, output);
            } else if (!result.told || isNews(result)) {
                writeWhole(result, news, output);
            }
            entered.clear();
            moved.clear();
            left.clear();
        }
        result.told = true;
        result.toldCount = result.count;
        if (result.heading.length > 0) {
            result.toldHeading = result.heading;
        }
    }

    private boolean isNews(HeldResult result) {
        return !entered.isEmpty()
                || !moved.isEmpty()
                || !left.isEmpty()
                || !Arrays.equals(result.heading, result.toldHeading);
    }

    private void sortOut(HeldResult result, News news) {
        for (int i = 0; i < news.gone.size(); i++) {
            gone.add(news.gone.get(i));
        }
        for (int i = 0; i < news.come.size(); i++) {
            byte[] now = news.come.get(i);
            if (ReadyMembers.flag(now)) {
                ReadyMembers.clearFlag(now);
                byte[] before = gone.isEmpty() ? null : gone.get(now);
                if (before == null) {
                    entered.add(now);
                } else if (gone.remove(before) && result.moves && differ(result, before, now)) {
                    moved.add(now);
                }
            }
        }
        for (int i = 0; !gone.isEmpty(); i++) {
            if (gone.remove(news.gone.get(i))) {
                left.add(news.gone.get(i));
            }
        }
    }

    private static boolean differ(HeldResult result, byte[] before, byte[] now) {
        return !(result.reports ? Arrays.equals(before, now) : ReadyMembers.samePlaceAndLabels(before, now));
    }

    private void writeWhole(HeldResult result, News news, LineOutput output) throws IOException {
        if (result.told) {
            entered.clear();
            result.members().forEach(entered::add);
        }
        start(result, news, output).add(OBJECTS);
        members(entered, result, news, output).add(END);
    }

    private void writeChanges(HeldResult result, News news, LineOutput output) throws IOException {
        if (!isNews(result)) {
            return;
        }
        start(result, news, output).add(ENTERED);
        members(entered, result, news, output).add(MOVED);
        members(moved, result, news, output).add(LEFT);
        for (int i = 0; i < left.size(); i++) {
            ReadyMembers.writeId(
                    left.get(i), i == 0 ? output.next() : output.next().add(','));
        }
        output.next().add(END);
    }

    private ByteBuilder start(HeldResult result, News news, LineOutput output) throws IOException {
        if (news.snapshot != digitsSnapshot) {
            digitsSnapshot = news.snapshot;
            digits.clear().add(SNAPSHOT).whole(news.snapshot);
        }
        return output.next()
                .add(result.lineStart)
                .add(digits.array(), 0, digits.size())
                .add(news.cause.length > 0 ? STALE : FRESH)
                .add(news.cause)
                .add(result.heading);
    }

    private static ByteBuilder members(List<byte[]> members, HeldResult result, News news, LineOutput output)
            throws IOException {
        if (result.ranked && members.size() > 1) {
            members.sort(ReadyMembers.RANK);
        }
        for (int i = 0; i < members.size(); i++) {
            ReadyMembers.write(
                    members.get(i),
                    news.snapshot,
                    i == 0 ? output.next() : output.next().add(','));
        }
        return output.next();
    }
}
