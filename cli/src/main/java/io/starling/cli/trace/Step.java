package io.starling.cli.trace;

import com.fasterxml.jackson.core.JsonGenerator;
import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.client.Writes;
import io.starling.model.WriteRules;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One checked operation of a trace. Steps are small, since a whole trace is sorted in memory. */
public sealed interface Step {
    double atMs();

    /** Its line in the file, from 1. */
    long line();

    Line operation();

    /** Whether the cluster takes it as a live write, or only as history. */
    default boolean mayBeLive(long nowMillis) {
        return true;
    }

    /** Writes it as a line of a JSON Lines trace. */
    void print(JsonGenerator json) throws IOException;

    /** A line of a JSON Lines trace, which is parsed again when its time comes. */
    @SuppressWarnings("ArrayRecordComponent")
    record JsonLine(double atMs, long line, byte[] file, int offset, int length) implements Step {
        @Override
        public Line operation() {
            return Lines.parse(file, offset, length);
        }

        @Override
        public void print(JsonGenerator json) throws IOException {
            json.writeRaw(new String(file, offset, length, StandardCharsets.UTF_8).strip() + "\n");
        }
    }

    /** A row of a CSV file. A speed, heading or expiry that it lacks is NaN, and without a column for tags or fields they are null. */
    record Fix(
            double atMs,
            long line,
            String id,
            long epoch,
            long seq,
            long millis,
            double lon,
            double lat,
            double speed,
            double heading,
            double ttlSeconds,
            @Nullable Tags tags,
            @Nullable FieldValues fields)
            implements Step {

        Fix timed(double atMs, long seq) {
            return new Fix(atMs, line, id, epoch, seq, millis, lon, lat, speed, heading, ttlSeconds, tags, fields);
        }

        /** Otherwise the time of playing counts: an old fix would expire at once, and one from early 1970 has no real date. */
        boolean keepsItsTime() {
            return Double.isNaN(ttlSeconds) && millis >= WriteRules.EARLY_1970_MILLIS;
        }

        @Override
        public boolean mayBeLive(long nowMillis) {
            return !keepsItsTime() || WriteRules.isNear(millis, nowMillis);
        }

        @Override
        public Line.Writing operation() {
            Write.Builder write = Writes.update(id, seq, lon, lat).setEpoch(epoch);
            if (keepsItsTime()) {
                write.setFixTime(millis);
            }
            if (!Double.isNaN(speed)) {
                write.setSpeed(speed);
            }
            if (!Double.isNaN(heading)) {
                write.setHeading(heading);
            }
            if (!Double.isNaN(ttlSeconds)) {
                write.setTtlSeconds(ttlSeconds);
            }
            if (tags != null) {
                write.setTags(tags);
            }
            if (fields != null) {
                write.setFields(fields);
            }
            return new Line.Writing(write.build(), atMs);
        }

        @Override
        public void print(JsonGenerator json) throws IOException {
            json.writeStartObject();
            number(json, "at", atMs);
            json.writeStringField("op", "update");
            json.writeStringField("id", id);
            if (epoch != 0) {
                json.writeNumberField("epoch", epoch);
            }
            json.writeNumberField("seq", seq);
            if (keepsItsTime()) {
                json.writeNumberField("fixTime", millis);
            }
            number(json, "lon", lon);
            number(json, "lat", lat);
            number(json, "speed", speed);
            number(json, "heading", heading);
            number(json, "ttlSeconds", ttlSeconds);
            if (tags != null) {
                json.writeFieldName("tags");
                json.writeArray(tags.getValuesList().toArray(String[]::new), 0, tags.getValuesCount());
            }
            if (fields != null) {
                json.writeObjectFieldStart("fields");
                for (var field : fields.getValuesMap().entrySet()) {
                    number(json, field.getKey(), field.getValue());
                }
                json.writeEndObject();
            }
            json.writeEndObject();
            json.writeRaw('\n');
        }

        private static void number(JsonGenerator json, String name, double value) throws IOException {
            if (!Double.isNaN(value)) {
                json.writeFieldName(name);
                json.writeNumber(BigDecimal.valueOf(value).stripTrailingZeros().toPlainString());
            }
        }
    }
}
