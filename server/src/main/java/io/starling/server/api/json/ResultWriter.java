package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Iterators;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.starling.api.v1.Answer;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the public messages as JSON Lines. Numbers are plain decimals, never with an exponent. */
public final class ResultWriter {
    private static final long E7 = 10_000_000;

    private final JsonGenerator json;
    private final char[] digits = new char[24];

    public ResultWriter(JsonGenerator json) {
        this.json = json;
    }

    public void flush() throws IOException {
        json.flush();
    }

    /** The line that answers a one-shot query. */
    public void answer(Query query, Answer answer) throws IOException {
        answer(query, List.of(answer).iterator());
    }

    /** The same, from one or more parts. It holds one part at a time. */
    public void answer(Query query, Iterator<Answer> parts) throws IOException {
        Answer first = parts.next();
        json.writeStartObject();
        snapshot(first.getSnapshot(), first.getStale());
        Iterator<Member> members = Iterators.concat(
                first.getMembersList().iterator(),
                Iterators.concat(
                        Iterators.transform(parts, part -> part.getMembersList().iterator())));
        members("objects", () -> members, first.getSnapshot(), !query.hasWithin());
        endLine();
    }

    /** Starts a line about a standing query, which {@link #endLine} ends. */
    public void startQueryLine(@Nullable String name, @Nullable Long version) throws IOException {
        json.writeStartObject();
        json.writeStringField("query", name);
        if (version != null) {
            json.writeNumberField("version", version);
        }
    }

    public void snapshot(long snapshot, boolean stale) throws IOException {
        json.writeNumberField("snapshot", snapshot);
        json.writeBooleanField("stale", stale);
    }

    /** Writes an array of members. They are {@code measured} when the query has a centre to count distances from. */
    public void members(String field, Iterable<Member> members, long snapshot, boolean measured) throws IOException {
        json.writeArrayFieldStart(field);
        for (Member member : members) {
            json.writeStartObject();
            json.writeStringField("id", member.getId());
            if (member.getEpoch() != 0) {
                json.writeNumberField("epoch", member.getEpoch());
            }
            json.writeNumberField("seq", member.getSeq());
            decimalField("lon", member.getLonE7());
            decimalField("lat", member.getLatE7());
            if (measured) {
                decimalField("meters", Math.round(member.getMeters() * 1e4) * 1000);
            }
            texts("tags", member.getTagsList());
            if (member.getMarksCount() > 0) {
                texts("marks", member.getMarksList());
            }
            json.writeNumberField("speedClass", member.getSpeedClass());
            json.writeNumberField("ageMs", (snapshot - member.getReported()) / 1000);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    public void texts(String field, List<String> texts) throws IOException {
        json.writeArrayFieldStart(field);
        for (int i = 0; i < texts.size(); i++) {
            json.writeString(texts.get(i));
        }
        json.writeEndArray();
    }

    public void endLine() throws IOException {
        json.writeEndObject();
        json.writeRaw('\n');
    }

    /** The line for an object that is present. */
    public void object(GetReply reply) throws IOException {
        StoredObject object = reply.getObject();
        json.writeStartObject();
        json.writeStringField("id", object.getId());
        json.writeNumberField("epoch", object.getEpoch());
        json.writeNumberField("seq", object.getSeq());
        decimalField("lon", object.getLonE7());
        decimalField("lat", object.getLatE7());
        if (object.hasSpeedMicros()) {
            decimalField("speed", object.getSpeedMicros() * 10L);
        }
        if (object.hasHeadingE7()) {
            decimalField("heading", Math.floorMod((long) object.getHeadingE7(), 360 * E7));
        }
        texts("tags", object.getTagsList());
        texts("marks", object.getMarksList());
        json.writeNumberField("ageMs", (reply.getSnapshot() - object.getReported()) / 1000);
        if (object.getExpires() != 0) {
            json.writeNumberField("expires", object.getExpires());
        }
        json.writeNumberField("snapshot", reply.getSnapshot());
        endLine();
    }

    /** The line for one write of a request. The detail is the reply's one for that index, or the default. */
    public void outcome(String id, WriteReply reply, int index, WriteDetail detail) throws IOException {
        Outcome outcome = reply.getOutcomes(index);
        if (outcome == Outcome.INVALID) {
            invalid(id, detail.getError());
            return;
        }
        json.writeStartObject();
        json.writeStringField("id", id);
        json.writeStringField("outcome", word(outcome));
        if (outcome == Outcome.SUPERSEDED) {
            json.writeNumberField("epoch", detail.getEpoch());
            json.writeNumberField("seq", detail.getSeq());
        }
        if (outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN) {
            json.writeNumberField("retryAfterMs", reply.getRetryAfterMs());
            json.writeStringField("error", reply.getReason());
        } else {
            json.writeNumberField("snapshot", reply.getSnapshots(index));
        }
        endLine();
    }

    public void invalid(@Nullable String id, String error) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", id);
        json.writeStringField("outcome", "invalid");
        json.writeStringField("error", error);
        endLine();
    }

    public void error(String error) throws IOException {
        json.writeStartObject();
        json.writeStringField("error", error);
        endLine();
    }

    /** One line with every field, under protobuf's JSON names, but with 64-bit integers as numbers. */
    public void status(ClusterStatus status) throws IOException {
        value(status);
        json.writeRaw('\n');
    }

    private void value(Object value) throws IOException {
        if (value instanceof Message message) {
            json.writeStartObject();
            for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
                if (!field.hasPresence() || message.hasField(field)) {
                    json.writeFieldName(field.getJsonName());
                    value(message.getField(field));
                }
            }
            json.writeEndObject();
        } else if (value instanceof List<?> list) {
            json.writeStartArray();
            for (Object element : list) {
                value(element);
            }
            json.writeEndArray();
        } else if (value instanceof Double number) {
            decimal(Math.round(number * E7));
        } else {
            json.writeObject(value);
        }
    }

    private static String word(Outcome outcome) {
        return switch (outcome) {
            case APPLIED -> "applied";
            case DUPLICATE -> "duplicate";
            case SUPERSEDED -> "superseded";
            case CONFLICT -> "conflict";
            case INVALID -> "invalid";
            case REFUSED -> "refused";
            case UNKNOWN, UNRECOGNIZED -> "unknown";
        };
    }

    private void decimalField(String field, long e7) throws IOException {
        json.writeFieldName(field);
        decimal(e7);
    }

    /** Writes one to seven decimals, straight from the integer, so that no rounding can creep in. */
    private void decimal(long e7) throws IOException {
        long rest = Math.abs(e7);
        int decimals = 7;
        for (; decimals > 1 && rest % 10 == 0; decimals--) {
            rest /= 10;
        }
        int start = digits.length;
        for (int place = 0; place <= decimals || rest > 0; place++, rest /= 10) {
            if (place == decimals) {
                digits[--start] = '.';
            }
            digits[--start] = (char) ('0' + rest % 10);
        }
        if (e7 < 0) {
            digits[--start] = '-';
        }
        json.writeRawValue(digits, start, digits.length - start);
    }
}
