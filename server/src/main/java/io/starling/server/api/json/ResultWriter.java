package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.starling.api.Bytes;
import io.starling.api.Fields;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Center;
import io.starling.api.v1.Change;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.StoredObject;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes the public messages as JSON Lines. Numbers are plain decimals. Only a field's value may have an exponent. */
public final class ResultWriter {
    private static final long E7 = 10_000_000;
    private static final int PIECE_BYTES = 16 << 10;

    /** No HTTP call takes or needs these, so a record that showed them could not be sent back. */
    private static final Set<String> ONLY_IN_GRPC = Set.of(
            "starling.v1.Forwarder.seen",
            "starling.v1.ForwarderList.takes_seen",
            "starling.v1.Space.limits_changed",
            "starling.v1.Space.limits_restored",
            "starling.v1.Space.made_again",
            "starling.v1.Space.restored_from");

    private final JsonGenerator json;
    private final MemberFields fields = new MemberFields();
    private final ByteBuilder members = new ByteBuilder();
    private boolean firstMember;

    /** Takes a generator made by {@link Json}. */
    public ResultWriter(JsonGenerator json) {
        this.json = json;
    }

    public void flush() throws IOException {
        json.flush();
    }

    /** The line that answers a one-shot query. */
    public void answer(Query query, Answer answer) throws IOException {
        answer(query, Iterators.singletonIterator(answer.toByteString()), false);
    }

    /** The same, from one or more encoded parts. It holds one part at a time. */
    public void answer(Query query, Iterator<ByteString> parts, boolean withMissing) throws IOException {
        Bytes part = Bytes.of(parts.next());
        long snapshot = 0;
        long count = 0;
        long missingMillis = 0;
        boolean stale = false;
        byte[] cause = CauseJson.NONE;
        byte[] centre = {};
        for (Fields field = new Fields(part.array(), part.from(), part.to()); field.next(); ) {
            snapshot = field.number() == Answer.SNAPSHOT_FIELD_NUMBER ? field.value() : snapshot;
            count = field.number() == Answer.COUNT_FIELD_NUMBER ? field.value() : count;
            missingMillis = field.number() == Answer.MISSING_MS_FIELD_NUMBER ? field.value() : missingMillis;
            stale |= field.number() == Answer.STALE_FIELD_NUMBER && field.value() != 0;
            if (field.number() == Answer.STALE_BECAUSE_FIELD_NUMBER) {
                cause = CauseJson.of(
                        StaleCause.parser().parseFrom(field.bytes(), field.start(), field.end() - field.start()));
            } else if (field.number() == Answer.CENTER_FIELD_NUMBER) {
                centre = CentreJson.of(
                        Center.parser().parseFrom(field.bytes(), field.start(), field.end() - field.start()));
            }
        }
        json.writeStartObject();
        snapshot(snapshot, stale);
        if (withMissing) {
            json.writeNumberField("missingMs", missingMillis);
        }
        json.writeRaw(new String(cause, StandardCharsets.UTF_8));
        json.writeRaw(new String(centre, StandardCharsets.UTF_8));
        if (query.getNearest().hasRoad()) {
            road(part);
        }
        if (query.getCount()) {
            count(count);
        } else {
            startMembers("objects");
            membersOf(part, snapshot, isMeasured(query));
            while (parts.hasNext()) {
                membersOf(Bytes.of(parts.next()), snapshot, isMeasured(query));
            }
            endMembers();
        }
        endLine();
    }

    /** Whether the query has a centre to count distances from. */
    public static boolean isMeasured(Query query) {
        return query.hasNearest() || query.hasCircle();
    }

    /** In place of the members, for a query that counts. */
    public void count(long members) throws IOException {
        json.writeNumberField("count", members);
    }

    private void road(Bytes answer) throws IOException {
        for (Fields field = new Fields(answer.array(), answer.from(), answer.to()); field.next(); ) {
            if (field.number() == Answer.MAP_FIELD_NUMBER) {
                json.writeStringField(
                        "map",
                        new String(
                                field.bytes(), field.start(), field.end() - field.start(), StandardCharsets.US_ASCII));
            } else if (field.number() == Answer.OFF_ROAD_FIELD_NUMBER) {
                json.writeBooleanField("offRoad", true);
            }
        }
    }

    private void membersOf(Bytes answer, long snapshot, boolean measured) throws IOException {
        for (Fields field = new Fields(answer.array(), answer.from(), answer.to()); field.next(); ) {
            if (field.number() == Answer.MEMBERS_FIELD_NUMBER) {
                member(fields.read(field.bytes(), field.start(), field.end()), snapshot, measured);
            }
        }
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

    public void staleBecause(Optional<StaleCause> cause) throws IOException {
        json.writeRaw(new String(cause.map(CauseJson::of).orElse(CauseJson.LATE), StandardCharsets.UTF_8));
    }

    /** What a standing query's last reset has said of the whole result: its map, or its centre. */
    public void heading(Change reset) throws IOException {
        json.writeRaw(new String(RoadJson.of(reset), StandardCharsets.UTF_8));
        if (reset.hasCenter()) {
            json.writeRaw(new String(CentreJson.of(reset.getCenter()), StandardCharsets.UTF_8));
        }
    }

    /** Writes an array of members. They are {@code measured} when the query has a centre to count distances from. */
    public void members(String field, List<Member> list, long snapshot, boolean measured) throws IOException {
        startMembers(field);
        for (Member member : list) {
            member(fields.read(member.toByteArray(), 0, member.getSerializedSize()), snapshot, measured);
        }
        endMembers();
    }

    private void member(MemberFields member, long snapshot, boolean measured) throws IOException {
        nextMember();
        MemberJson.write(member, measured, snapshot, members);
    }

    private void startMembers(String field) throws IOException {
        json.writeArrayFieldStart(field);
        firstMember = true;
    }

    private void nextMember() throws IOException {
        if (members.size() >= PIECE_BYTES) {
            sendMembers();
        }
        if (!firstMember) {
            members.add(',');
        }
        firstMember = false;
    }

    private void endMembers() throws IOException {
        sendMembers();
        json.writeEndArray();
    }

    /** They go past the generator, which takes the array for an empty one. */
    private void sendMembers() throws IOException {
        json.flush();
        ((OutputStream) json.getOutputTarget()).write(members.array(), 0, members.size());
        members.clear();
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

    /** The line for an object that is present, or has expired. */
    public void object(GetReply reply) throws IOException {
        StoredObject object = reply.hasObject() ? reply.getObject() : reply.getExpired();
        json.writeStartObject();
        json.writeStringField("id", object.getId());
        if (!reply.hasObject()) {
            json.writeStringField("absent", "expired");
        }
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
        fields(object);
        if (object.getMarkExpiresCount() > 0) {
            json.writeObjectFieldStart("markExpires");
            for (var mark : object.getMarkExpiresMap().entrySet()) {
                json.writeNumberField(mark.getKey(), mark.getValue());
            }
            json.writeEndObject();
        }
        if (object.getMarkHoldersCount() > 0) {
            json.writeObjectFieldStart("markHolders");
            for (var mark : object.getMarkHoldersMap().entrySet()) {
                json.writeStringField(mark.getKey(), mark.getValue());
            }
            json.writeEndObject();
        }
        long taken = object.hasFixTime() ? object.getFixTime() * 1000 : object.getReported();
        json.writeNumberField("ageMs", MemberJson.ageMs(taken, reply.getSnapshot()));
        if (object.getExpires() != 0) {
            json.writeNumberField("expires", object.getExpires());
        }
        json.writeNumberField("snapshot", reply.getSnapshot());
        endLine();
    }

    /** All that filters see, and the names of those among them that marks have set. */
    private void fields(StoredObject object) throws IOException {
        Map<String, Double> values = new TreeMap<>(object.getFields().getValuesMap());
        object.getMarkFieldsList().forEach(field -> values.put(field.getName(), field.getValue()));
        if (!values.isEmpty()) {
            json.writeObjectFieldStart("fields");
            for (var field : values.entrySet()) {
                json.writeFieldName(field.getKey());
                json.writeRawValue(
                        new String(new ByteBuilder().number(field.getValue()).toArray(), StandardCharsets.US_ASCII));
            }
            json.writeEndObject();
        }
        if (object.getMarkFieldsCount() > 0) {
            texts(
                    "markFields",
                    object.getMarkFieldsList().stream().map(MarkField::getName).toList());
        }
    }

    /** The reply to a post for a stream. */
    public void linesTaken(long count) throws IOException {
        json.writeStartObject();
        json.writeNumberField("lines", count);
        endLine();
    }

    public void error(String error) throws IOException {
        json.writeStartObject();
        json.writeStringField("error", error);
        endLine();
    }

    /** One line with every field for HTTP, under protobuf's JSON names, but with 64-bit integers as numbers. */
    public void status(Message status) throws IOException {
        value(status);
        json.writeRaw('\n');
    }

    private void value(Object value) throws IOException {
        if (value instanceof Message message) {
            json.writeStartObject();
            for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
                if ((!field.hasPresence() || message.hasField(field)) && !ONLY_IN_GRPC.contains(field.getFullName())) {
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

    private void decimalField(String field, long e7) throws IOException {
        json.writeFieldName(field);
        decimal(e7);
    }

    private void decimal(long e7) throws IOException {
        json.writeRawValue(new String(new ByteBuilder().decimal(e7).toArray(), StandardCharsets.US_ASCII));
    }
}
