package io.starling.cli.maps;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.starling.model.BadInput;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an OpenStreetMap file says of roads. Its elements may come in any order, with any ids, and more than once. A way may name
 * nodes that the file lacks.
 */
final class Extract {
    /** The place of a node that the file lacks. */
    static final long NOWHERE = Long.MIN_VALUE;

    private static final Set<String> ROUTES = Set.of("bicycle", "mtb", "foot", "hiking");
    /** No rule reads these keys. Without them most ways can share their tags. */
    private static final Set<String> REMARKS =
            Set.of("name", "alt_name", "old_name", "ref", "source", "note", "addr", "tiger", "wikidata", "wikipedia");

    /** What every element has. The version is 0 if the file has none, and a deleted element has no tags. */
    record Head(long id, int version, boolean deleted, Map<String, String> tags) {
        Head {
            tags = deleted ? Map.of() : tags;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Way(long id, int version, long[] nodes, Map<String, String> tags) {}

    record Member(String role, boolean isWay, long id) {}

    record Relation(int version, List<Member> members, Map<String, String> tags) {
        List<Long> ids(String role, boolean ofWays) {
            return members.stream()
                    .filter(member -> member.isWay == ofWays && member.role.equals(role))
                    .map(Member::id)
                    .distinct()
                    .toList();
        }
    }

    private final Long2ObjectOpenHashMap<Way> ways = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<Relation> relations = new Long2ObjectOpenHashMap<>();
    /** It has every node of the ways. */
    private final Long2LongOpenHashMap places = new Long2LongOpenHashMap();

    private final Long2IntOpenHashMap nodeVersions = new Long2IntOpenHashMap();
    /** The versions of ways that are no roads, but may have been. */
    private final Long2IntOpenHashMap otherWayVersions = new Long2IntOpenHashMap();

    private final Long2ObjectOpenHashMap<Map<String, String>> barriers = new Long2ObjectOpenHashMap<>();
    private final Interner<String> texts = Interners.newStrongInterner();
    private final Interner<Map<String, String>> tagSets = Interners.newStrongInterner();
    private boolean readsNodes;

    private Extract() {
        places.defaultReturnValue(NOWHERE);
    }

    /** Throws {@link BadInput} if the file is of no use. It is read twice, so that only the nodes of roads take memory. */
    static Extract read(Path file) throws IOException {
        var extract = new Extract();
        ExtractFile.read(file, extract);
        extract.otherWayVersions.clear();
        extract.otherWayVersions.trim();
        extract.readsNodes = true;
        ExtractFile.read(file, extract);
        if (!extract.ways.isEmpty() && extract.places.values().longStream().allMatch(place -> place == NOWHERE)) {
            throw new BadInput(
                    "it has roads, but none of their nodes; end a query to Overpass with `(._;>;); out body;`");
        }
        extract.nodeVersions.clear();
        extract.nodeVersions.trim();
        return extract;
    }

    /** Those that may be a road for someone. */
    Collection<Way> ways() {
        return ways.values();
    }

    @Nullable
    Way way(long id) {
        return ways.get(id);
    }

    /** Turn restrictions, and signed routes. */
    Collection<Relation> relations() {
        return relations.values();
    }

    long place(long node) {
        return places.get(node);
    }

    /** The node's tags if it is a barrier, and else none. */
    Map<String, String> barrier(long node) {
        return barriers.getOrDefault(node, Map.of());
    }

    /** Whether this reading is for nodes. The other is for ways and relations. */
    boolean readsNodes() {
        return readsNodes;
    }

    boolean needsNode(long id) {
        return readsNodes && places.containsKey(id);
    }

    /** Overpass may repeat a node without its version and its tags. */
    void onNode(Head node, long place) {
        int known = nodeVersions.get(node.id);
        if (node.version > known || node.deleted) {
            barriers.remove(node.id);
        }
        if (node.version >= known) {
            nodeVersions.put(node.id, node.version);
            if (place != NOWHERE || node.deleted) {
                places.put(node.id, node.deleted ? NOWHERE : place);
            }
        }
        if ((node.version >= known || node.version == 0) && node.tags.containsKey("barrier")) {
            barriers.put(node.id, compact(node.tags));
        }
    }

    /** Some files give the places of a way's nodes with the way. Others give none. */
    void onWay(Head way, long[] nodes, long[] ownPlaces) {
        Way known = ways.get(way.id);
        if (known != null && (way.version > known.version || way.deleted)) {
            ways.remove(way.id);
        }
        if (!way.tags.containsKey("highway")) {
            if (way.version > 1) {
                otherWayVersions.mergeInt(way.id, way.version, Math::max);
            }
            return;
        } else if (way.version < (known == null ? otherWayVersions.get(way.id) : known.version)) {
            return;
        } else if (nodes.length == 0) {
            throw BadInput.of(
                    "way %d names no nodes; end a query to Overpass with `(._;>;); out body;`, and not `out tags`",
                    way.id);
        } else if (known != null && way.version == known.version && !Arrays.equals(nodes, known.nodes)) {
            throw BadInput.of(
                    "it has way %d twice, with different nodes; merge extracts with `osmium merge`, and give new ways ids of their own",
                    way.id);
        }
        ways.put(way.id, new Way(way.id, way.version, nodes, compact(way.tags)));
        for (int i = 0; i < nodes.length; i++) {
            if (places.get(nodes[i]) == NOWHERE) {
                places.put(nodes[i], i < ownPlaces.length ? ownPlaces[i] : NOWHERE);
            }
        }
    }

    void onRelation(Head relation, List<Member> members) {
        Relation known = relations.get(relation.id);
        if (known != null && (relation.version > known.version || relation.deleted)) {
            relations.remove(relation.id);
        }
        String type = relation.tags.getOrDefault("type", "");
        boolean counts = type.startsWith("restriction")
                || (type.equals("route") && ROUTES.contains(relation.tags.getOrDefault("route", "")));
        if (counts && (known == null || relation.version >= known.version)) {
            relations.put(relation.id, new Relation(relation.version, members, compact(relation.tags)));
        }
    }

    /** Takes 1e-7 degrees. */
    static long placeOf(long node, long lonE7, long latE7) {
        if (lonE7 < -1_800_000_000 || lonE7 > 1_800_000_000 || latE7 < -900_000_000 || latE7 > 900_000_000) {
            throw BadInput.of("node %d is not on the globe; lon and lat must be degrees of WGS 84", node);
        }
        return Place.of((int) lonE7, (int) latE7);
    }

    private Map<String, String> compact(Map<String, String> tags) {
        Map<String, String> shared = new HashMap<>();
        tags.forEach((key, value) -> {
            int colon = key.indexOf(':');
            if (!REMARKS.contains(colon < 0 ? key : key.substring(0, colon))) {
                shared.put(texts.intern(key), texts.intern(value));
            }
        });
        return tagSets.intern(Map.copyOf(shared));
    }
}
