package io.starling.benchmarks.layout;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.benchmarks.index.Playback;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The rows that real regions were fed and the changes that they gave, as samples. */
final class RegionTraffic implements Playback.Tap {
    private static final int MOST_SAMPLES = 4_000;
    private static final int MOST_SAMPLED_MEMBERS = 2_000_000;

    /** A change, and the keys whose labels were fed at its snapshot. */
    private record Told(long snapshot, Change change, IntArrayList relabeled) {}

    private final List<Consumer<Sheet>> fed = new ArrayList<>();
    private final List<Told> told = new ArrayList<>();
    private IntArrayList relabeled = new IntArrayList();
    private long now;
    private int reports;
    private int changes;
    private int entered;
    private int moved;
    private int left;

    @Override
    public void onFeed(long snapshot, List<ObjectState> rows, IntArrayList leftKeys) {
        now = snapshot;
        relabeled = IntArrayList.toList(
                rows.stream().filter(row -> row.labels != null).mapToInt(row -> row.key));
        reports += rows.size();
        rows.forEach(row -> fed.add(copyOf(row)));
        leftKeys.intStream().forEach(key -> fed.add(sheet -> sheet.set(Sheet.KEY, sheet.rows++, scatter(key))));
    }

    @Override
    public void onChange(byte[] bytes, int offset, int length) {
        Change change = new ChangeReader()
                .open(bytes, offset, offset + length, now)
                .toChange(key -> Member.getDefaultInstance());
        changes++;
        entered += change.getEnteredCount();
        moved += change.getMovedCount();
        left += change.getLeftCount();
        if (changes % Reports.GATEWAYS == 0 && size(change) > 0 && entered + moved + left < MOST_SAMPLED_MEMBERS) {
            told.add(new Told(now, change, relabeled));
        }
    }

    String summary() {
        double all = reports;
        return "For each report %.2f changes, in which %.2f members entered, %.2f moved and %.2f left"
                .formatted(changes / all, entered / all, moved / all, left / all);
    }

    List<Sheet> feeds(int rows) {
        List<Sheet> samples = new ArrayList<>();
        for (int from = 0; from + rows <= fed.size() && samples.size() < MOST_SAMPLES; from += rows) {
            var sheet = new Sheet(rows);
            fed.subList(from, from + rows).forEach(row -> row.accept(sheet));
            sheet.endRun();
            samples.add(sheet);
        }
        return samples;
    }

    /** One gateway's frames, of one snapshot each. In a lean one, a member that only moved has no epoch and no labels. */
    List<Sheet> frames(int mostChanges, boolean lean) {
        List<Sheet> samples = new ArrayList<>();
        int spacing = Math.max(mostChanges, told.size() / MOST_SAMPLES);
        for (int from = 0; from + mostChanges <= told.size(); from += spacing) {
            long snapshot = told.get(from).snapshot;
            List<Told> frame = told.subList(from, from + mostChanges).stream()
                    .filter(each -> each.snapshot == snapshot)
                    .toList();
            int rows = frame.stream().mapToInt(each -> size(each.change)).sum();
            if (rows <= Columns.MOST_ROWS) {
                var sheet = new Sheet(rows);
                sheet.snapshot = snapshot;
                frame.forEach(each -> add(each, lean, sheet));
                samples.add(sheet);
            }
        }
        return samples;
    }

    private static void add(Told one, boolean lean, Sheet sheet) {
        for (int key : one.change.getLeftList()) {
            sheet.set(Sheet.KIND, sheet.rows, Change.LEFT_FIELD_NUMBER);
            sheet.set(Sheet.KEY, sheet.rows++, scatter(key));
        }
        one.change.getEnteredList().forEach(member -> addMember(member, Change.ENTERED_FIELD_NUMBER, true, sheet));
        for (Member member : one.change.getMovedList()) {
            addMember(member, Change.MOVED_FIELD_NUMBER, !lean || one.relabeled.contains(member.getKey()), sheet);
        }
        sheet.endRun();
    }

    private static void addMember(Member member, int kind, boolean whole, Sheet sheet) {
        int row = sheet.rows++;
        sheet.set(Sheet.KIND, row, kind);
        sheet.set(Sheet.KEY, row, scatter(member.getKey()));
        sheet.set(Sheet.SEQ, row, member.getSeq());
        sheet.set(Sheet.LON, row, member.getLonE7());
        sheet.set(Sheet.LAT, row, member.getLatE7());
        sheet.set(Sheet.REPORTED, row, member.getReported());
        sheet.setUnless(Sheet.METERS, row, Double.doubleToRawLongBits(member.getMeters()), 0);
        sheet.setUnless(Sheet.SPEED, row, member.getSpeedClass(), 0);
        if (kind == Change.ENTERED_FIELD_NUMBER) {
            sheet.ids.set(row, member.getIdBytes());
        }
        sheet.set(Sheet.EPOCH, row, whole ? member.getEpoch() : Sheet.ABSENT);
        if (whole && member.getTagsCount() > 0) {
            sheet.tags.set(
                    row,
                    Member.newBuilder().addAllTags(member.getTagsList()).build().toByteString());
        }
    }

    private static Consumer<Sheet> copyOf(ObjectState state) {
        long[] values = new long[Sheet.COLUMNS];
        Arrays.fill(values, Sheet.ABSENT);
        values[Sheet.KEY] = scatter(state.key);
        values[Sheet.EPOCH] = state.epoch;
        values[Sheet.SEQ] = state.seq;
        values[Sheet.LON] = state.lonE7;
        values[Sheet.LAT] = state.latE7;
        values[Sheet.SPEED] = state.speedMicros;
        values[Sheet.HEADING] = state.headingE7 == ObjectState.NO_HEADING ? Sheet.ABSENT : state.headingE7;
        values[Sheet.TTL] = state.expires - state.reported;
        ByteString id = ByteString.copyFrom(state.idBytes, state.idOffset, state.idLength);
        ByteString labels = state.labels;
        return sheet -> {
            int row = sheet.rows++;
            IntStream.range(0, Sheet.COLUMNS).forEach(column -> sheet.set(column, row, values[column]));
            if (!id.isEmpty()) {
                sheet.ids.set(row, id);
            }
            if (labels != null) {
                sheet.tags.set(row, labels);
            }
        };
    }

    private static int size(Change change) {
        return change.getLeftCount() + change.getEnteredCount() + change.getMovedCount();
    }

    /** The city's objects report in the order of their numbers. Real keys are spread over the whole fleet's 22 bits. */
    private static int scatter(int key) {
        return HashCommon.mix(key) >>> 10;
    }
}
