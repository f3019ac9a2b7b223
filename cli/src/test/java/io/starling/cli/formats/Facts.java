package io.starling.cli.formats;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.client.EventStream;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.model.SpaceRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** What a client can learn of all that a node stores, as lines that do not depend on today's date. Each begins with its kind and its space. */
final class Facts {
    static final String CHANNEL = "all";
    static final String SOURCE = "queue";

    /** The one object whose claim had not expired when its fixture was written. A folder keeps that, and a backup does not. */
    static final String CLAIMED = "claimed";

    private final List<String> lines = new ArrayList<>();
    private final String space;

    private Facts(String space) {
        this.space = space;
    }

    static List<String> of(
            StarlingClient admin, Function<String, StarlingClient> connect, UnaryOperator<StoredObject> form)
            throws InterruptedException {
        List<String> lines = new ArrayList<>();
        for (Space space : admin.spaces().list().join()) {
            var facts = new Facts(space.getName());
            facts.add("space", SpaceRules.limitsOf(space).toBuilder());
            try (StarlingClient client = connect.apply(space.getName())) {
                facts.addAll(client, form);
            }
            lines.addAll(facts.lines);
        }
        return lines;
    }

    static List<String> inBackups(List<String> lines) {
        return lines.stream()
                .filter(line -> line.matches("(space|object|fence) .*"))
                .toList();
    }

    static List<FenceEvent> events(StarlingClient client) throws InterruptedException {
        long now = client.get(CLAIMED).join().getSnapshot();
        List<FenceEvent> events = new ArrayList<>();
        try (EventStream stream = client.fences().events(CHANNEL, EventStream.OLDEST)) {
            for (long progress = 0; progress < now; ) {
                EventsFrame frame = Objects.requireNonNull(stream.next(Duration.ofMinutes(1)));
                events.addAll(frame.getEventsList());
                progress = frame.getProgress();
            }
        }
        return events;
    }

    private void addAll(StarlingClient client, UnaryOperator<StoredObject> form) throws InterruptedException {
        for (StoredObject object : objects(client)) {
            add(
                    object.getId().equals(CLAIMED) ? "claim" : FormatsTest.isLasting(object) ? "object" : "gone",
                    form.apply(object).toBuilder().clearReported().clearMarkExpires());
        }
        client.fences().list("").join().forEach(fence -> add("fence", fence));
        events(client).forEach(event -> add("event", event));
        client.fences().forwarders().join().forEach(forwarder -> add("forwarder", forwarder));
        client.status()
                .join()
                .getSourcesList()
                .forEach(source -> add(
                        "source",
                        source.toBuilder().clearBehindMs().clearPartsBehind().clearFirstBehind()));
        lines.add("bookmarks " + space + " "
                + new TreeMap<>(client.sources().bookmarks(SOURCE).join()));
        client.maps().list().join().forEach(map -> addMap(client, map));
    }

    private void addMap(StarlingClient client, MapInfo map) {
        lines.add(of(space, map));
        client.query(Queries.quickest(13.002, 52, 5, map.getName(), 1800).build())
                .join()
                .getMembersList()
                .forEach(member -> lines.add(
                        "way " + space + " " + map.getName() + " " + member.getId() + " " + member.getRoadSeconds()));
    }

    static String of(String space, MapInfo map) {
        return String.join(" ", "map", space, map.getName(), map.getProfile(), map.getHash());
    }

    private static List<StoredObject> objects(StarlingClient client) throws InterruptedException {
        List<StoredObject> objects = new ArrayList<>();
        try (var export = client.export()) {
            for (ExportPart part = export.next(); part != null; part = export.next()) {
                objects.addAll(part.getObjectsList());
            }
        }
        objects.sort(Comparator.comparing(StoredObject::getId));
        return objects;
    }

    private void add(String kind, MessageOrBuilder fact) {
        lines.add(kind + " " + space + " "
                + TextFormat.printer()
                        .emittingSingleLine(true)
                        .printToString(fact)
                        .strip());
    }
}
