package io.starling.bench.roads;

import com.google.common.io.CountingInputStream;
import crosby.binary.BinaryParser;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockInputStream;
import crosby.binary.file.FileBlock;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the roads for cars from an OpenStreetMap PBF file, in which nodes come before ways. */
final class OsmRoads extends BinaryParser {
    private final Long2IntOpenHashMap nodeById = new Long2IntOpenHashMap();
    private final DoubleArrayList nodeLons = new DoubleArrayList();
    private final DoubleArrayList nodeLats = new DoubleArrayList();
    private final Long2IntOpenHashMap junctionById = new Long2IntOpenHashMap();
    private final DoubleArrayList lons = new DoubleArrayList();
    private final DoubleArrayList lats = new DoubleArrayList();
    private final List<Roads.Link> links = new ArrayList<>();

    private final CountingInputStream in;
    private long wholeBytes;

    private OsmRoads(CountingInputStream in) {
        this.in = in;
    }

    static Roads read(Path file) throws IOException {
        var in = new CountingInputStream(new BufferedInputStream(Files.newInputStream(file)));
        OsmRoads osm = new OsmRoads(in);
        try (var blocks = new BlockInputStream(in, osm)) {
            blocks.process();
        } catch (IOException e) {
            throw new IOException("Cannot read " + file + " as an OpenStreetMap PBF file: " + e, e);
        }
        // The library takes an end in the middle of a block for the end of the file.
        if (in.getCount() != osm.wholeBytes) {
            throw new IOException(file + " is cut off after " + in.getCount() + " bytes. Download it again.");
        }
        if (osm.links.isEmpty()) {
            throw new IOException(file + " holds no roads for cars. Give an OpenStreetMap PBF extract of a city.");
        }
        Projection projection = new Projection(middle(osm.lons), middle(osm.lats));
        float[] x = new float[osm.lons.size()];
        float[] y = new float[x.length];
        for (int junction = 0; junction < x.length; junction++) {
            x[junction] = (float) projection.x(osm.lons.getDouble(junction));
            y[junction] = (float) projection.y(osm.lats.getDouble(junction));
        }
        return new Roads(0, projection, x, y, osm.links);
    }

    @Override
    public void handleBlock(FileBlock block) {
        super.handleBlock(block);
        wholeBytes = in.getCount();
    }

    private static double middle(DoubleArrayList degrees) {
        DoubleSummaryStatistics range = degrees.doubleStream().summaryStatistics();
        return (range.getMin() + range.getMax()) / 2;
    }

    @Override
    protected void parseDense(Osmformat.DenseNodes nodes) {
        long id = 0;
        long lon = 0;
        long lat = 0;
        for (int i = 0; i < nodes.getIdCount(); i++) {
            id += nodes.getId(i);
            lon += nodes.getLon(i);
            lat += nodes.getLat(i);
            addNode(id, lon, lat);
        }
    }

    @Override
    protected void parseNodes(List<Osmformat.Node> nodes) {
        nodes.forEach(node -> addNode(node.getId(), node.getLon(), node.getLat()));
    }

    private void addNode(long id, long lon, long lat) {
        nodeById.put(id, nodeLons.size());
        nodeLons.add(parseLon(lon));
        nodeLats.add(parseLat(lat));
    }

    @Override
    protected void parseWays(List<Osmformat.Way> ways) {
        for (Osmformat.Way way : ways) {
            Roads.Kind kind = kindOf(way);
            if (kind == null) {
                continue;
            }
            long id = 0;
            int previous = -1;
            for (int i = 0; i < way.getRefsCount(); i++) {
                id += way.getRefs(i);
                int junction = junctionOf(id);
                if (previous >= 0 && junction >= 0 && !samePlace(previous, junction)) {
                    links.add(new Roads.Link(previous, junction, kind, isOneWay(way)));
                }
                previous = junction;
            }
        }
    }

    private boolean samePlace(int a, int b) {
        return lons.getDouble(a) == lons.getDouble(b) && lats.getDouble(a) == lats.getDouble(b);
    }

    /** Returns -1 for a node that the extract cut off. */
    private int junctionOf(long id) {
        int node = nodeById.getOrDefault(id, -1);
        if (node >= 0 && !junctionById.containsKey(id)) {
            junctionById.put(id, lons.size());
            lons.add(nodeLons.getDouble(node));
            lats.add(nodeLats.getDouble(node));
        }
        return junctionById.getOrDefault(id, -1);
    }

    private boolean isOneWay(Osmformat.Way way) {
        return IntStream.range(0, way.getKeysCount())
                .anyMatch(i -> getStringById(way.getKeys(i)).equals("oneway")
                        && getStringById(way.getVals(i)).equals("yes"));
    }

    private Roads.@Nullable Kind kindOf(Osmformat.Way way) {
        for (int i = 0; i < way.getKeysCount(); i++) {
            if (getStringById(way.getKeys(i)).equals("highway")) {
                return switch (getStringById(way.getVals(i)).replace("_link", "")) {
                    case "motorway", "trunk" -> Roads.Kind.MOTORWAY;
                    case "primary", "secondary" -> Roads.Kind.MAIN_ROAD;
                    case "tertiary", "residential", "unclassified", "living_street" -> Roads.Kind.STREET;
                    default -> null;
                };
            }
        }
        return null;
    }

    @Override
    protected void parseRelations(List<Osmformat.Relation> relations) {}

    @Override
    protected void parse(Osmformat.HeaderBlock header) {}

    @Override
    public void complete() {}
}
