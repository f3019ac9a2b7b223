package io.starling.index;

import io.starling.api.v1.Member;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** One object's state, as tests keep it. */
record Report(
        int key,
        String id,
        int lonE7,
        int latE7,
        int speedMicros,
        int headingE7,
        long seq,
        long reported,
        long expires,
        List<String> tags,
        List<String> marks,
        Map<String, Double> fields,
        int space) {

    Report(
            int key,
            String id,
            int lonE7,
            int latE7,
            int speedMicros,
            int headingE7,
            long seq,
            long reported,
            long expires,
            List<String> tags,
            List<String> marks) {
        this(
                key,
                id,
                lonE7,
                latE7,
                speedMicros,
                headingE7,
                seq,
                reported,
                expires,
                tags,
                marks,
                Map.of(),
                SpacePrefix.DEFAULT);
    }

    Report withFields(Map<String, Double> values) {
        return new Report(
                key, id, lonE7, latE7, speedMicros, headingE7, seq, reported, expires, tags, marks, values, space);
    }

    Report inSpace(int number) {
        return new Report(
                key, id, lonE7, latE7, speedMicros, headingE7, seq, reported, expires, tags, marks, fields, number);
    }

    static Report still(int key, int lonE7, int latE7, long seq, String... tags) {
        return new Report(
                key, "object-" + key, lonE7, latE7, 0, 0, seq, seq, ObjectState.NEVER, List.of(tags), List.of());
    }

    long epoch() {
        return (seq / 7) << (seq % 53);
    }

    boolean has(String label) {
        return tags.contains(label) || marks.contains(label);
    }

    ObjectState toState(boolean withId, boolean withLabels) {
        ObjectState state = new ObjectState();
        state.key = key;
        if (withId) {
            state.idBytes = ("#" + id).getBytes(StandardCharsets.UTF_8);
            state.idOffset = 1;
            state.idLength = state.idBytes.length - 1;
        }
        state.lonE7 = lonE7;
        state.latE7 = latE7;
        state.speedMicros = speedMicros;
        state.headingE7 = headingE7;
        state.epoch = epoch();
        state.seq = seq;
        state.reported = reported;
        state.expires = expires;
        fields.forEach(state.fields::put);
        if (withLabels) {
            state.labels = Member.newBuilder()
                    .addAllTags(tags)
                    .addAllMarks(marks)
                    .build()
                    .toByteString();
            if (space != SpacePrefix.DEFAULT) {
                state.labels = SpacePrefix.labels(SpacePrefix.bytes(space), 0, state.labels);
            }
        }
        return state;
    }
}
