package io.starling.cli.maps;

import static io.starling.cli.maps.Osm.at;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.starling.model.BadInput;
import io.starling.roads.RoadMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An extract as people get it gives the map of its plain form, or a message with the cause and the remedy. */
class ExtractFormsTest {
    private final Osm osm = new Osm();

    @TempDir
    Path folder;

    private String plain = "";

    @BeforeEach
    void drawTown() {
        osm.way("highway=primary name=Hauptstraße", at(0, 0), at(500, 0));
        osm.way("highway=residential", at(500, 0), at(500, 300), at(500, 500));
        osm.way("highway=residential oneway=yes", at(500, 0), at(1_000, 0), at(500, 500));
        osm.tag(at(500, 300), "barrier=bollard");
        osm.restrict("restriction=no_left_turn", List.of(1), at(500, 0), List.of(2));
        plain = osm.xml();
    }

    @Test
    void overpassMayPutWaysFirstAndRepeatNodesWithoutTags() throws IOException {
        List<String> nodes = osm.nodes(spot -> true);
        List<String> bare =
                nodes.stream().map(node -> node.replaceAll("<tag[^>]*>", "")).toList();
        assertSameMap(Osm.document(Stream.of(
                        List.of("<note>From OpenStreetMap.</note><meta osm_base='2024-01-01T00:00:00Z'/>"),
                        osm.relations,
                        Lists.reverse(osm.ways),
                        nodes,
                        bare)
                .flatMap(List::stream)
                .toList()));
    }

    @Test
    void placesMayComeWithTheWays() throws IOException {
        String xml = Osm.document(osm.ways);
        for (String node : osm.nodes(spot -> true)) {
            String id = node.replaceAll("<node id='(\\d+)'.*", "$1");
            xml = xml.replace("ref='" + id + "'", node.replaceAll("<node id([^>]*)>.*", "ref$1"));
        }
        assertThat(read("geom.osm", xml.getBytes(UTF_8)).hash())
                .isEqualTo(hashOf(plain.replaceAll("<relation.*|<tag k='barrier'[^>]*>", "")));
    }

    @Test
    void anEditorMayUseNegativeIdsAndKeepWhatIsDeleted() throws IOException {
        assertSameMap(plain.replaceAll("(id|ref)='", "$1='-"));
        String way = "<way id='9' %s><nd ref='1'/><nd ref='4'/><tag k='highway' v='primary'/></way></osm>";
        assertSameMap(plain.replace("</osm>", way.formatted("action='delete'")));
        assertSameMap(plain.replace("</osm>", way.formatted("visible='false'")));
    }

    @Test
    void aRoadThatIsGoneStaysGoneIfItsOlderVersionComesLater() throws IOException {
        String way = "<way id='99' version='%d'><nd ref='1'/><nd ref='3'/><tag k='%s' v='primary'/></way>";
        assertSameMap(plain.replace(
                "</osm>", way.formatted(2, "demolished:highway") + way.formatted(1, "highway") + "</osm>"));
    }

    @Test
    void theNewestVersionCounts() throws IOException {
        assertSameMap(plain.replace("<node id='1'", "<node id='1' version='2'")
                .replace("</osm>", "<node id='1' version='1' lon='10.1' lat='0.1'/></osm>"));
    }

    @Test
    void tagsMayComeFirst() throws IOException {
        assertSameMap(plain.replaceAll("((?:<(?:nd|member) [^>]*>)+)((?:<tag [^>]*>)+)", "$2$1"));
    }

    @Test
    void anyEncodingCommentOrNameWillDo() throws IOException {
        assertSameMap(plain.replace("<osm ", "<!-- Saved by hand. -->\n<osm timestamp='2024-01-01T00:00:00+02:00' "));
        assertSameMap("map", plain.getBytes(UTF_8));
        assertSameMap("a.osm", plain.replace("UTF-8", "ISO-8859-1").getBytes(ISO_8859_1));
        assertSameMap("b.osm", plain.replace("UTF-8", "UTF-16").getBytes(UTF_16));
        assertSameMap("c.osm", ("\uFEFF" + plain).getBytes(UTF_8));
    }

    @Test
    void bzip2MayHaveSeveralStreams() throws IOException {
        var bytes = new ByteArrayOutputStream();
        for (String half : List.of(plain.substring(0, 300), plain.substring(300))) {
            try (var out = new BZip2CompressorOutputStream(bytes)) {
                out.write(half.getBytes(UTF_8));
            }
        }
        assertSameMap("town.osm.bz2", bytes.toByteArray());
    }

    @Test
    void aZipFileMustHoldOneExtract() throws IOException {
        assertSameMap("town.zip", zipped("town.osm"));
        assertThatThrownBy(() -> read("towns.zip", zipped("one.osm", "two.osm")))
                .hasMessageContainingAll("two.osm", "unpack");
    }

    @Test
    void aDownloadThatTimedOutIsRefused() {
        assertRefused(
                plain.replace("</osm>", "<remark> runtime error: Query timed out. </remark></osm>"),
                "incomplete",
                "Query timed out");
        assertRefused(plain.replace("</osm>", "<error>Out of memory</error></osm>"), "incomplete", "Out of memory");
    }

    @Test
    void otherFaultsAreNamedWithTheirRemedy() {
        assertRefused(Osm.document(osm.ways), "none of their nodes", "out body");
        assertRefused(plain.replaceAll("<nd [^>]*>", ""), "way 1 names no nodes", "out body");
        assertRefused("{\"elements\":[]}", "JSON", "[out:xml]");
        assertRefused("<html><body>Too many requests</body></html>", "<html>", ".osm.pbf");
        assertRefused(plain.replace("lon='10.0000000'", "lon='10,0'"), "line 3", "10,0");
        assertRefused(plain.replace("lon='10.0000000'", "lon='1113194'"), "node 1", "WGS 84");
        assertRefused(plain.replace("<way id='2'", "<way id='1'"), "way 1 twice", "osmium merge");
        assertRefused(plain + plain, "damaged");
    }

    private byte[] zipped(String... names) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new ZipOutputStream(bytes)) {
            for (String name : names) {
                out.putNextEntry(new ZipEntry(name));
                out.write(plain.getBytes(UTF_8));
            }
        }
        return bytes.toByteArray();
    }

    private void assertRefused(String xml, String... words) {
        assertThatThrownBy(() -> hashOf(xml)).isInstanceOf(BadInput.class).hasMessageContainingAll(words);
    }

    private void assertSameMap(String xml) throws IOException {
        assertThat(xml).isNotEqualTo(plain);
        assertSameMap("other.osm", xml.getBytes(UTF_8));
    }

    private void assertSameMap(String name, byte[] content) throws IOException {
        assertThat(read(name, content).hash()).isEqualTo(hashOf(plain));
    }

    private long hashOf(String xml) throws IOException {
        return read("town.osm", xml.getBytes(UTF_8)).hash();
    }

    private RoadMap read(String name, byte[] content) throws IOException {
        return MapSource.read(Files.write(folder.resolve(name), content), Optional.empty());
    }
}
