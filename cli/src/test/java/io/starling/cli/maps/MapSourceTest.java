package io.starling.cli.maps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import crosby.binary.Osmformat;
import crosby.binary.file.BlockOutputStream;
import crosby.binary.file.FileBlock;
import io.starling.api.v1.Road;
import io.starling.model.BadInput;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapSourceTest {
    /** A thousandth of a degree, east and north. */
    private static final double EAST = 68.46;

    private static final double NORTH = 111.2;

    @TempDir
    Path folder;

    @Test
    void carsKeepToRoadsAndOneWayStreets() throws IOException {
        RoadMap map = read(RiverTown.xml(""), Profile.CAR);
        assertThat(fromNorthBank(map, 13.002)).isCloseTo(16 * EAST + NORTH, within(1.0));
        assertThat(new Trips(map, Road.By.METERS).cost(13.002, 52, 13.002, 52.001))
                .isCloseTo(36 * EAST + NORTH, within(1.0));
        assertThat(new Trips(map, Road.By.SECONDS).cost(13.002, 52, 13.008, 52)).isCloseTo(6 * EAST / 10, within(0.1));
    }

    @Test
    void turnRestrictionsHold() throws IOException {
        RoadMap byNode = read(RiverTown.xml(RiverTown.BANNED_TURN), Profile.CAR);
        assertThat(fromNorthBank(byNode, 13.002)).isCloseTo(36 * EAST + NORTH, within(1.0));
        assertThat(fromNorthBank(byNode, 13.011)).isCloseTo(27 * EAST + NORTH, within(1.0));
        RoadMap byWay = read(RiverTown.xml(RiverTown.BANNED_WAY), Profile.CAR);
        assertThat(fromNorthBank(byWay, 13.002)).isCloseTo(36 * EAST + NORTH, within(1.0));
        assertThat(fromNorthBank(byWay, 13.011)).isCloseTo(9 * EAST + NORTH, within(1.0));
    }

    @Test
    void walkersTakeTheFootbridge() throws IOException {
        assertThat(fromNorthBank(read(RiverTown.xml(""), Profile.FOOT), 13.002))
                .isCloseTo(4 * EAST + NORTH, within(1.0));
        assertThat(read(RiverTown.xml(""), Profile.BIKE).profile()).isEqualTo(Profile.BIKE);
    }

    @Test
    void aPackedOrBuiltFileGivesTheSameMap() throws IOException {
        RoadMap map = read(RiverTown.xml(""), Profile.CAR);
        assertThat(read("OTHER.OSM", RiverTown.xml("").getBytes(UTF_8)).hash()).isEqualTo(map.hash());
        assertThat(read("town.osm.gz", gzipped()).hash()).isEqualTo(map.hash());
        assertThat(read("town.map", ByteString.copyFrom(map.file()).toByteArray())
                        .hash())
                .isEqualTo(map.hash());
        assertThatThrownBy(() -> MapSource.read(folder.resolve("town.map"), Optional.of(Profile.FOOT)))
                .hasMessageContaining("built for the profile car");
    }

    @Test
    void oneOneWayStreetInAPbfIsAMap() throws IOException {
        var trips = new Trips(read("street.osm.pbf", pbf()), Road.By.METERS);
        assertThat(trips.cost(13.002, 52, 13.008, 52)).isCloseTo(6 * EAST, within(1.0));
        assertThat(trips.cost(13.008, 52, 13.002, 52)).isInfinite();
    }

    @Test
    void aUselessFileIsNamedWithItsFault() throws IOException {
        assertRefused("a.osm", new byte[0], "it is empty");
        assertRefused("b.osm", "<osm version='0.6'></osm>".getBytes(UTF_8), "no road for the profile car");
        assertRefused("c.osm", RiverTown.xml("").replace("primary", "steps").getBytes(UTF_8), "no road");
        assertRefused("d.osm", RiverTown.xml("").replace("</osm>", "").getBytes(UTF_8), "damaged");
        assertRefused("e.osm.gz", Arrays.copyOf(gzipped(), gzipped().length - 30), "damaged");
        assertRefused("f.osm.pbf", Arrays.copyOf(pbf(), pbf().length - 3), "damaged");
        assertRefused("g.txt", "lon,lat\n1,2\n".getBytes(UTF_8), "no OpenStreetMap file");
    }

    private void assertRefused(String name, byte[] content, String fault) {
        assertThatThrownBy(() -> read(name, content))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll(name, fault);
    }

    private static double fromNorthBank(RoadMap map, double lon) {
        return new Trips(map, Road.By.METERS).cost(lon, 52.001, 13.002, 52);
    }

    private RoadMap read(String xml, Profile profile) throws IOException {
        return MapSource.read(Files.writeString(folder.resolve("town.osm"), xml), Optional.of(profile));
    }

    private RoadMap read(String name, byte[] content) throws IOException {
        return MapSource.read(Files.write(folder.resolve(name), content), Optional.empty());
    }

    private static byte[] gzipped() throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(RiverTown.xml("").getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static byte[] pbf() throws IOException {
        var block = Osmformat.PrimitiveBlock.newBuilder();
        List.of("", "highway", "primary", "oneway", "yes")
                .forEach(text -> block.getStringtableBuilder().addS(ByteString.copyFromUtf8(text)));
        block.addPrimitivegroupBuilder()
                .getDenseBuilder()
                .addId(1)
                .addLon(130_000_000)
                .addLat(520_000_000)
                .addId(1)
                .addLon(100_000)
                .addLat(0);
        block.addPrimitivegroupBuilder()
                .addWaysBuilder()
                .setId(1)
                .addKeys(1)
                .addVals(2)
                .addKeys(3)
                .addVals(4)
                .addRefs(1)
                .addRefs(1);
        var bytes = new ByteArrayOutputStream();
        try (var out = new BlockOutputStream(bytes)) {
            var header = Osmformat.HeaderBlock.newBuilder().addRequiredFeatures("OsmSchema-V0.6");
            out.write(FileBlock.newInstance("OSMHeader", header.build().toByteString(), null));
            out.write(FileBlock.newInstance("OSMData", block.build().toByteString(), null));
        }
        return bytes.toByteArray();
    }
}
