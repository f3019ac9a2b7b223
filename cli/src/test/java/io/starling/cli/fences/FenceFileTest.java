package io.starling.cli.fences;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceFileTest {
    private final List<String> notes = new ArrayList<>();

    @Test
    void anotherFilesZoneDoesNotReplaceItsNamesake() throws IOException {
        assertThatThrownBy(() -> reload("0", 11, "tolls")).hasMessageContainingAll("'0'", "row number", "--replace");
        assertThatThrownBy(() -> reload("Airport", 10, "ranks")).hasMessageContainingAll("'Airport'", "'tolls'");
    }

    @Test
    void aFileMayBeLoadedAgainAndANamedZoneRedrawn() {
        assertThatCode(() -> reload("0", 10, "tolls")).doesNotThrowAnyException();
        assertThatCode(() -> reload("Airport", 11, "tolls")).doesNotThrowAnyException();
    }

    @Test
    void tellsOfFeaturesWithoutAShape() throws IOException {
        String file = "{'features':[" + point("a", 10) + ",{'id':'b','geometry':null},"
                + "{'id':'c','geometry':{'type':'MultiPolygon','coordinates':[]}}]}";

        assertThat(read(file, "tolls")).hasSize(1);
        assertThat(notes).singleElement().asString().contains("without a shape", "[2, 3]");
    }

    @Test
    void refusesAnotherDatum() throws IOException {
        String start = "{'crs':{'type':'name','properties':{'name':'urn:ogc:def:crs:";
        String end = "'}},'features':[" + point("a", 10) + "]}";

        assertThat(read(start + "OGC:1.3:CRS84" + end, "tolls")).hasSize(1);
        assertThat(read(start + "EPSG::4269" + end, "tolls")).hasSize(1);
        assertThatThrownBy(() -> read(start + "EPSG::4301" + end, "tolls")).hasMessageContainingAll("4301", "WGS 84");
    }

    @Test
    void namesAWrapperAndAnUnmarkedEncoding() {
        assertThatThrownBy(() -> read("{'ttl':60,'data':{'geofencing_zones':{'features':[]}}}", "tolls"))
                .hasMessageContaining("GBFS");
        assertThatThrownBy(() -> FenceFile.hasOperations("{\"type\":1}".getBytes(StandardCharsets.UTF_16LE)))
                .hasMessageContaining("UTF-8");
    }

    private void reload(String name, int lon, String channel) throws IOException {
        Fence stored = read(point(name, 10), "tolls").get(0).getPut();
        new Namesakes(read(point(name, lon), channel)).check(stored);
    }

    private static String point(String id, int lon) {
        return "{'id':'" + id + "','geometry':{'type':'Point','coordinates':[" + lon + ",50]}}";
    }

    private List<FenceOp> read(String json, String channel) throws IOException {
        Fence template = Fence.newBuilder()
                .setChannel(channel)
                .setVersion(1)
                .setCircle(Circle.newBuilder().setMeters(50))
                .build();
        return FenceFile.features(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), template, null, notes::add);
    }
}
