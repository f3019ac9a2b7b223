package io.starling.cli.maps;

import com.google.protobuf.ByteString;
import crosby.binary.Fileformat;
import crosby.binary.Osmformat;
import io.starling.cli.maps.Extract.Head;
import io.starling.cli.maps.Extract.Member;
import io.starling.model.BadInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.InflaterInputStream;

/** Reads one block of OpenStreetMap's PBF. The library's own loop over blocks would take a file that is cut short for a whole one. */
final class PbfExtract {
    private static final Set<String> FEATURES =
            Set.of("OsmSchema-V0.6", "DenseNodes", "HistoricalInformation", "LocationsOnWays");
    private static final String REMEDY = "convert it with `osmium cat FILE -o plain.osm.pbf`";
    /** The format's limit. */
    private static final int MOST_BLOCK_BYTES = 32 << 20;

    private final Osmformat.PrimitiveBlock block;
    private final List<String> texts;
    private final Extract extract;

    private PbfExtract(Osmformat.PrimitiveBlock block, Extract extract) {
        this.block = block;
        this.extract = extract;
        texts = block.getStringtable().getSList().stream()
                .map(ByteString::toStringUtf8)
                .toList();
    }

    /** The stream must support marks. */
    static void read(InputStream stream, Extract extract) throws IOException {
        var in = new DataInputStream(stream);
        for (in.mark(1); in.read() >= 0; in.mark(1)) {
            in.reset();
            var head = Fileformat.BlobHeader.parseFrom(take(in, in.readInt()));
            var blob = Fileformat.Blob.parseFrom(take(in, head.getDatasize()));
            if (head.getType().equals("OSMHeader")) {
                checkFeatures(Osmformat.HeaderBlock.parseFrom(unpack(blob)));
            } else if (head.getType().equals("OSMData")) {
                new PbfExtract(Osmformat.PrimitiveBlock.parseFrom(unpack(blob)), extract).readGroups();
            } else {
                throw new IOException("a block has the unknown type " + BadInput.quote(head.getType()));
            }
        }
    }

    private static byte[] take(DataInputStream in, int length) throws IOException {
        if (length < 0 || length > MOST_BLOCK_BYTES) {
            throw new IOException("a block has an impossible length");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        return bytes;
    }

    private static byte[] unpack(Fileformat.Blob blob) throws IOException {
        if (blob.hasRaw()) {
            return blob.getRaw().toByteArray();
        } else if (!blob.hasZlibData()) {
            throw BadInput.of("its blocks are not packed with zlib; %s", REMEDY);
        }
        try (var in = new InflaterInputStream(blob.getZlibData().newInput())) {
            return in.readAllBytes();
        }
    }

    private static void checkFeatures(Osmformat.HeaderBlock header) {
        for (String feature : header.getRequiredFeaturesList()) {
            if (!FEATURES.contains(feature)) {
                throw BadInput.of("it needs the unknown feature %s; %s", BadInput.quote(feature), REMEDY);
            }
        }
    }

    private void readGroups() throws IOException {
        try {
            for (Osmformat.PrimitiveGroup group : block.getPrimitivegroupList()) {
                if (extract.readsNodes()) {
                    group.getNodesList().forEach(this::readNode);
                    readDense(group.getDense());
                } else {
                    group.getWaysList().forEach(this::readWay);
                    group.getRelationsList().forEach(this::readRelation);
                }
            }
        } catch (IndexOutOfBoundsException misfit) {
            throw new IOException("the lists of a block do not fit each other");
        }
    }

    private void readNode(Osmformat.Node node) {
        if (extract.needsNode(node.getId())) {
            Head head = head(node.getId(), node.getInfo(), node.getKeysList(), node.getValsList());
            extract.onNode(head, head.deleted() ? Extract.NOWHERE : place(node.getId(), node.getLon(), node.getLat()));
        }
    }

    private void readDense(Osmformat.DenseNodes dense) {
        Osmformat.DenseInfo info = dense.getDenseinfo();
        long id = 0;
        long lon = 0;
        long lat = 0;
        for (int i = 0, tag = 0; i < dense.getIdCount(); i++, tag++) {
            id += dense.getId(i);
            lon += dense.getLon(i);
            lat += dense.getLat(i);
            Map<String, String> tags = new HashMap<>();
            for (; tag < dense.getKeysValsCount() && dense.getKeysVals(tag) != 0; tag += 2) {
                tags.put(texts.get(dense.getKeysVals(tag)), texts.get(dense.getKeysVals(tag + 1)));
            }
            if (extract.needsNode(id)) {
                int version = i < info.getVersionCount() ? Math.max(0, info.getVersion(i)) : 0;
                boolean deleted = i < info.getVisibleCount() && !info.getVisible(i);
                extract.onNode(new Head(id, version, deleted, tags), deleted ? Extract.NOWHERE : place(id, lon, lat));
            }
        }
    }

    private void readWay(Osmformat.Way way) {
        long[] nodes = new long[way.getRefsCount()];
        long[] places = new long[way.getLonCount()];
        long id = 0;
        for (int i = 0; i < nodes.length; i++) {
            id += way.getRefs(i);
            nodes[i] = id;
        }
        long lon = 0;
        long lat = 0;
        for (int i = 0; i < places.length; i++) {
            lon += way.getLon(i);
            lat += way.getLat(i);
            // That is how osmium writes a node that it did not find.
            places[i] = lon == Integer.MAX_VALUE ? Extract.NOWHERE : place(nodes[i], lon, lat);
        }
        extract.onWay(head(way.getId(), way.getInfo(), way.getKeysList(), way.getValsList()), nodes, places);
    }

    private void readRelation(Osmformat.Relation relation) {
        List<Member> members = new ArrayList<>();
        long id = 0;
        for (int i = 0; i < relation.getMemidsCount(); i++) {
            id += relation.getMemids(i);
            Osmformat.Relation.MemberType type = relation.getTypes(i);
            if (type != Osmformat.Relation.MemberType.RELATION) {
                members.add(
                        new Member(texts.get(relation.getRolesSid(i)), type == Osmformat.Relation.MemberType.WAY, id));
            }
        }
        extract.onRelation(
                head(relation.getId(), relation.getInfo(), relation.getKeysList(), relation.getValsList()), members);
    }

    private Head head(long id, Osmformat.Info info, List<Integer> keys, List<Integer> values) {
        Map<String, String> tags = new HashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            tags.put(texts.get(keys.get(i)), texts.get(values.get(i)));
        }
        return new Head(id, Math.max(0, info.getVersion()), info.hasVisible() && !info.getVisible(), tags);
    }

    private long place(long node, long lon, long lat) {
        return Extract.placeOf(
                node,
                Math.round((block.getLonOffset() + block.getGranularity() * lon) / 100.0),
                Math.round((block.getLatOffset() + block.getGranularity() * lat) / 100.0));
    }
}
