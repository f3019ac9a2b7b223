package io.starling.cli.fences;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.model.BadInput;
import io.starling.model.FenceRules;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Datums;
import io.starling.server.api.json.FenceReader;
import io.starling.server.api.json.Json;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.QueryReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and checks a whole file of fences: JSON Lines of operations, or GeoJSON with a fence for each feature. */
public final class FenceFile {
    /** Shapes are cut out of the content by their offsets, which only UTF-8 has. */
    private static final JsonFactory JSON =
            JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

    private static final int MOST_NAMED = 20;

    private final byte[] content;
    private final Fence template;
    private final @Nullable String nameProperty;
    private final List<FenceOp> ops = new ArrayList<>();
    private final Set<String> names = new HashSet<>();
    private final List<Integer> shapeless = new ArrayList<>();
    private int features;

    /** @param template what the features' fences share. With a circle, points become circles of its radius */
    private FenceFile(byte[] content, Fence template, @Nullable String nameProperty) {
        this.content = content;
        this.template = template;
        this.nameProperty = nameProperty;
    }

    /** Whether the first object of the file has an {@code op}. */
    public static boolean hasOperations(byte[] content) throws IOException {
        try (JsonParser json = JSON.createParser(content)) {
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                if (field.equals("op") || field.equals("type")) {
                    return field.equals("op");
                }
                json.nextToken();
                json.skipChildren();
            }
            return false;
        } catch (JsonProcessingException broken) {
            throw notJson(broken);
        }
    }

    public static List<FenceOp> operations(byte[] content) {
        List<FenceOp> ops = new ArrayList<>();
        for (int start = 0, line = 1; start < content.length; line++) {
            int length = ByteBuilder.lineEnd(content, start, content.length) - start;
            try {
                if (!Lines.isBlank(content, start, length)) {
                    ops.add(FenceReader.parse(content, start, length));
                    FenceRules.check(ops.get(ops.size() - 1));
                }
            } catch (BadInput bad) {
                throw BadInput.of("line %d: %s", line, bad.getMessage());
            }
            start += length + 1;
        }
        return ops;
    }

    /** The notes tell of features without a shape, which give no fence, and of a radius that no point took. */
    public static List<FenceOp> features(
            byte[] content, Fence template, @Nullable String nameProperty, Consumer<String> notes) throws IOException {
        var file = new FenceFile(content, template, nameProperty);
        try (JsonParser json = JSON.createParser(content)) {
            while (json.nextToken() != null) {
                file.read(json);
            }
        } catch (JsonProcessingException broken) {
            throw notJson(broken);
        }
        if (!file.shapeless.isEmpty()) {
            notes.accept("Features without a shape give no fence. Left out " + file.shapeless.size()
                    + ", such as the file's numbers "
                    + file.shapeless.stream().limit(MOST_NAMED).toList());
        }
        if (template.hasCircle()
                && file.ops.stream().noneMatch(op -> op.getPut().hasCircle())) {
            notes.accept("--meters had no effect, since the file has no points. It does not widen polygons");
        }
        return file.ops;
    }

    private static BadInput notJson(JsonProcessingException broken) {
        int line = broken.getLocation() == null ? 1 : broken.getLocation().getLineNr();
        return BadInput.of("line %d is not valid JSON in UTF-8: %s", line, Json.fault(broken));
    }

    /** Reads a feature, or a collection of them. */
    private void read(JsonParser json) throws IOException {
        if (!json.isExpectedStartObjectToken()) {
            throw notFeatures(json);
        }
        Map<String, String> properties = new TreeMap<>();
        String id = null;
        byte[] geometry = null;
        boolean known = false;
        boolean isCollection = false;
        String wrapper = null;
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
            JsonToken value = json.nextToken();
            known |= field.equals("features") || field.equals("geometry");
            if (field.equals("features") && value == JsonToken.START_ARRAY) {
                isCollection = true;
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    read(json);
                }
            } else if (field.equals("properties") && value == JsonToken.START_OBJECT) {
                for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                    json.nextToken();
                    properties.put(name, json.getValueAsString(""));
                    json.skipChildren();
                }
            } else if (field.equals("geometry") && value != JsonToken.VALUE_NULL) {
                int start = (int) json.currentTokenLocation().getByteOffset();
                geometry = Arrays.copyOfRange(content, start, (int)
                        json.skipChildren().currentLocation().getByteOffset());
            } else if (field.equals(Datums.MEMBER)) {
                Datums.check(json);
            } else {
                wrapper = field.equals("data") || field.startsWith("geograph") ? field : wrapper;
                id = field.equals("id") ? json.getValueAsString() : id;
                json.skipChildren();
            }
        }
        if (!known) {
            throw wrapper == null
                    ? notFeatures(json)
                    : BadInput.of(
                            "the file is no GeoJSON, but has a wrapper %s, as GBFS and MDS files do. Load only the FeatureCollection inside",
                            BadInput.quote(wrapper));
        }
        if (!isCollection || geometry != null) {
            feature(id, properties, geometry);
        }
    }

    private void feature(@Nullable String id, Map<String, String> properties, byte @Nullable [] geometry) {
        features++;
        int before = ops.size();
        try {
            if (geometry != null) {
                add(name(id, properties), geometry);
            }
        } catch (BadInput bad) {
            throw BadInput.of("feature %d: %s", features, bad.getMessage());
        }
        if (ops.size() == before) {
            shapeless.add(features);
        }
    }

    private static BadInput notFeatures(JsonParser json) {
        return BadInput.of(
                "line %d has neither a GeoJSON Feature, a FeatureCollection nor an operation",
                json.currentLocation().getLineNr());
    }

    private String name(@Nullable String id, Map<String, String> properties) {
        String name = nameProperty == null && id != null
                ? id
                : properties.getOrDefault(nameProperty == null ? "name" : nameProperty, "");
        if (name.isEmpty() || !names.add(name)) {
            throw BadInput.of(
                    "%s. Choose a property that tells the features apart with --name-property; it has %s",
                    name.isEmpty() ? "it has no name" : "an earlier one is also called " + BadInput.quote(name),
                    properties.keySet().stream()
                            .limit(MOST_NAMED)
                            .map(BadInput::quote)
                            .toList());
        }
        return name;
    }

    private void add(String name, byte[] geometry) {
        Fence.Builder fence = template.toBuilder().setName(name);
        Optional<Circle> point = FenceReader.point(geometry);
        if (point.isEmpty()) {
            fence.setWithin(QueryReader.parseArea(geometry));
        } else if (template.hasCircle()) {
            fence.mergeCircle(point.get());
        } else {
            throw new BadInput("it is a point. Give the radius of its fence with --meters");
        }
        if (point.isPresent() || fence.getWithin().getPolygonsCount() > 0) {
            FenceRules.check(fence.build());
            ops.add(FenceOp.newBuilder().setPut(fence).build());
        }
    }
}
