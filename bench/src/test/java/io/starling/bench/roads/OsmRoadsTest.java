package io.starling.bench.roads;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import crosby.binary.Osmformat;
import crosby.binary.file.CompressFlags;
import crosby.binary.file.FileBlock;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OsmRoadsTest {
    @Test
    void aFileThatEndsInABlockIsCutOff(@TempDir Path folder) throws Exception {
        var whole = new ByteArrayOutputStream();
        ByteString header =
                Osmformat.HeaderBlock.newBuilder().setSource("test").build().toByteString();
        FileBlock.newInstance("OSMHeader", header, null).writeTo(whole, CompressFlags.DEFLATE);
        Path file = Files.write(folder.resolve("city.osm.pbf"), whole.toByteArray());
        assertThatThrownBy(() -> OsmRoads.read(file)).hasMessageContaining("holds no roads");
        for (int length = 1; length < whole.size(); length++) {
            Files.write(file, Arrays.copyOf(whole.toByteArray(), length));
            assertThatThrownBy(() -> OsmRoads.read(file)).hasMessageContaining("cut off after " + length + " bytes");
        }
    }
}
