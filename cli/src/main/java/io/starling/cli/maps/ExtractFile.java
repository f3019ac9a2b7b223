package io.starling.cli.maps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import io.starling.model.BadInput;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** Tells the form of an extract by its first bytes, whatever its name, and has it read. */
final class ExtractFile {
    static final String FORMS = "give an .osm.pbf, .osm, .osm.gz or .osm.bz2 file";

    private static final int BUFFER_BYTES = 1 << 16;
    private static final int START_BYTES = 64;

    private ExtractFile() {}

    static void read(Path file, Extract extract) throws IOException {
        try (var closer = Closer.create()) {
            InputStream in = unpacked(file, closer);
            String start = start(in);
            // Without a byte order mark, and the zeros of UTF-16.
            String text = start.replaceAll("[^!-~]", "");
            if (start.startsWith("OSMHeader", 6)) {
                PbfExtract.read(in, extract);
            } else if (text.startsWith("<") || start.isBlank()) {
                XmlExtract.read(in, extract);
            } else if (text.startsWith("{")) {
                throw BadInput.of("it is JSON, and no OpenStreetMap file; ask Overpass for [out:xml], or %s", FORMS);
            } else {
                throw BadInput.of(
                        "it is no OpenStreetMap file in a form that can be read; unpack or convert it, and %s", FORMS);
            }
        } catch (IOException | XMLStreamException failure) {
            Throwable cause = Throwables.getRootCause(failure);
            String words = cause instanceof EOFException
                    ? "it ends too early"
                    : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            throw BadInput.of("it is damaged or cut short (%s); mend it, or fetch it again", words.replace('\n', ' '));
        }
    }

    private static InputStream unpacked(Path file, Closer closer) throws IOException {
        InputStream in = buffered(Files.newInputStream(file), closer);
        String start = start(in);
        if (start.startsWith("\037\213")) {
            return buffered(new GZIPInputStream(in, BUFFER_BYTES), closer);
        } else if (start.startsWith("BZh")) {
            return buffered(new BZip2CompressorInputStream(in, true), closer);
        } else if (!start.startsWith("PK")) {
            return in;
        }
        ZipFile zip = closer.register(new ZipFile(file.toFile()));
        List<String> names = zip.stream()
                .map(ZipEntry::getName)
                .filter(name -> !name.endsWith("/") && !name.startsWith("__MACOSX/"))
                .toList();
        if (names.size() != 1) {
            throw BadInput.of("it holds the files %.200s; unpack it, and %s", names, FORMS);
        }
        // Only this class checks the entry's sum.
        var entries = new ZipInputStream(in);
        String name = "";
        while (!name.equals(names.get(0))) {
            ZipEntry next = entries.getNextEntry();
            if (next == null) {
                throw new EOFException();
            }
            name = next.getName();
        }
        return buffered(entries, closer);
    }

    private static InputStream buffered(InputStream in, Closer closer) {
        return closer.register(new BufferedInputStream(in, BUFFER_BYTES));
    }

    private static String start(InputStream in) throws IOException {
        in.mark(START_BYTES);
        byte[] start = in.readNBytes(START_BYTES);
        in.reset();
        return new String(start, ISO_8859_1);
    }
}
