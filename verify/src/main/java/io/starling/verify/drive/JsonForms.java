package io.starling.verify.drive;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.protobuf.Message;
import io.starling.api.v1.Area;
import io.starling.api.v1.Filter;
import io.starling.api.v1.IdList;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Translates between the HTTP interface's lines and the messages in which a history is kept. */
final class JsonForms {
    private static final ObjectMapper JSON = new ObjectMapper();

    private JsonForms() {}

    static String line(Write write) {
        ObjectNode line = fields(write.toBuilder()
                        .clearOp()
                        .clearTags()
                        .clearFields()
                        .clearMark()
                        .build())
                .put("op", write.getOp().name().toLowerCase(Locale.ROOT));
        if (write.hasTags()) {
            line.putPOJO("tags", write.getTags().getValuesList());
        }
        Mark mark = write.getMark();
        if (write.hasFields() || mark.getSetFieldsCount() + mark.getDropFieldsCount() > 0) {
            ObjectNode values = line.putObject("fields");
            write.getFields().getValuesMap().forEach(values::put);
            mark.getSetFieldsMap().forEach(values::put);
            mark.getDropFieldsList().forEach(values::putNull);
        }
        line.setAll(fields(mark.toBuilder()
                .clearCondition()
                .clearSetFields()
                .clearDropFields()
                .build()));
        if (write.getMark().hasCondition()) {
            line.set("if", fields(write.getMark().getCondition()));
        }
        return line + "\n";
    }

    /** Every other version of a watch asks for changes, and the rest for whole results. */
    static String line(WatchOp op) {
        ObjectNode line = JSON.createObjectNode();
        switch (op.getOpCase()) {
            case PING -> line.put("op", "ping").put("token", op.getPing());
            case UNWATCH -> line.put("op", "unwatch").put("query", op.getUnwatch());
            default ->
                line.put("op", "watch")
                        .put("query", op.getWatch().getName())
                        .put("version", op.getWatch().getVersion())
                        .put("moves", op.getWatch().getMoves())
                        .put("changes", op.getWatch().getVersion() % 2 == 1)
                        .setAll(fields(op.getWatch().getQuery()));
        }
        return line + "\n";
    }

    static JsonNode parse(String line) {
        try {
            return JSON.readTree(line);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void addOutcome(JsonNode line, WriteReply.Builder reply) {
        if (line.has("seq") || line.has("expires") || line.has("expired") || line.has("reason")) {
            reply.addDetails(WriteDetail.newBuilder()
                    .setIndex(reply.getOutcomesCount())
                    .setEpoch(line.path("epoch").asLong())
                    .setSeq(line.path("seq").asLong())
                    .setExpires(line.path("expires").asLong())
                    .setExpired(line.path("expired").asBoolean())
                    .setReason(WriteDetail.Reason.valueOf(
                            line.path("reason").asText("no_reason").toUpperCase(Locale.ROOT))));
        }
        reply.setReason(line.path("error").asText(reply.getReason()));
        reply.setUntil(Math.max(reply.getUntil(), line.path("until").asLong()));
        reply.addOutcomes(Outcome.valueOf(line.path("outcome").asText().toUpperCase(Locale.ROOT)))
                .addSnapshots(line.path("snapshot").asLong());
    }

    /** A line gives an age in whole ms, so {@code reported} stays 0. */
    static Member.Builder member(JsonNode object) {
        var member = Member.newBuilder()
                .setId(object.path("id").asText())
                .setEpoch(object.path("epoch").asLong())
                .setSeq(object.path("seq").asLong())
                .setLonE7((int) Math.round(object.path("lon").asDouble() * 1e7))
                .setLatE7((int) Math.round(object.path("lat").asDouble() * 1e7))
                .setMeters(object.path("meters").asDouble());
        object.path("tags").forEach(tag -> member.addTags(tag.asText()));
        object.path("marks").forEach(mark -> member.addMarks(mark.asText()));
        if (object.has("fields")) {
            var values = member.getFieldsBuilder();
            object.get("fields")
                    .properties()
                    .forEach(field ->
                            values.putValues(field.getKey(), field.getValue().asDouble()));
        }
        if (object.has("speed")) {
            member.setSpeed(object.get("speed").asDouble());
        }
        if (object.has("roadSeconds")) {
            member.setRoadSeconds(object.get("roadSeconds").asDouble());
        }
        if (object.has("roadMeters")) {
            member.setRoadMeters(object.get("roadMeters").asDouble());
        }
        if (object.has("heading")) {
            member.setHeading(object.get("heading").asDouble());
        }
        return member;
    }

    /** But for areas, ids, ranges and included values, the two interfaces name their fields alike. */
    private static ObjectNode fields(Message message) {
        ObjectNode object = JSON.createObjectNode();
        message.getAllFields().forEach((field, value) -> {
            if (value instanceof Area area) {
                object.putPOJO(field.getJsonName(), Map.of("type", "MultiPolygon", "coordinates", coordinates(area)));
            } else if (message instanceof Road road && field.getNumber() == Road.BY_FIELD_NUMBER) {
                object.put("by", road.getBy().name().toLowerCase(Locale.ROOT));
            } else if (value instanceof IdList ids) {
                object.putPOJO(field.getJsonName(), ids.getValuesList());
            } else if (message instanceof Filter filter && field.getNumber() == Filter.WHERE_FIELD_NUMBER) {
                ObjectNode where = object.putObject("where");
                filter.getWhereList()
                        .forEach(range -> where.set(
                                range.getField(),
                                fields(range.toBuilder().clearField().build())));
            } else if (message instanceof Query query && field.getNumber() == Query.INCLUDE_FIELD_NUMBER) {
                object.putPOJO(
                        "include",
                        Lists.transform(
                                query.getIncludeList(), each -> each.name().toLowerCase(Locale.ROOT)));
            } else {
                object.putPOJO(field.getJsonName(), value instanceof Message nested ? fields(nested) : value);
            }
        });
        return object;
    }

    private static List<?> coordinates(Area area) {
        return Lists.transform(
                area.getPolygonsList(),
                polygon -> Lists.transform(polygon.getRingsList(), ring -> Lists.partition(ring.getLonLatList(), 2)));
    }
}
