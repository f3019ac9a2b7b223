package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** A text file that a user named, held in memory so that a pipe too can be read twice. */
public final class InputFile {
    private static final int MAX_BYTES = 2_000_000_000;

    private final byte[] content;
    private final @Nullable String markedCharset;

    private InputFile(byte[] content, @Nullable String markedCharset) {
        this.content = content;
        this.markedCharset = markedCharset;
    }

    public static InputStream open(Path file) throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            String why = Files.isDirectory(file) ? "it is a folder" : "permission is lacking";
            throw BadInput.of("Cannot read %s: %s", file, Files.exists(file) ? why : "there is no such file");
        }
        return Files.newInputStream(file);
    }

    public static InputFile read(Path file) throws IOException {
        return read(file, new Room(Runtime.getRuntime().maxMemory()));
    }

    static InputFile read(Path file, Room room) throws IOException {
        try (var in = BOMInputStream.builder()
                .setInputStream(open(file))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
            byte[] content = in.readNBytes((int) Math.min(MAX_BYTES, room.mostFileBytes()));
            if (in.read() >= 0) {
                throw content.length < MAX_BYTES && Files.size(file) <= MAX_BYTES
                        ? room.tooLarge()
                        : BadInput.of("%s is over the limit of 2 GB. Split it", file);
            }
            room.take(content.length);
            return new InputFile(content, in.getBOMCharsetName());
        }
    }

    /** The content without a byte order mark, and in UTF-8 if the mark named another encoding. */
    public byte[] content() {
        if (isUtf8()) {
            return content;
        }
        return new String(content, Charset.forName(markedCharset)).getBytes(StandardCharsets.UTF_8);
    }

    /** The most that {@link #content} takes beside the file. */
    long conversionBytes() {
        return isUtf8() ? 0 : 4L * content.length;
    }

    private boolean isUtf8() {
        return markedCharset == null || markedCharset.equals(StandardCharsets.UTF_8.name());
    }

    /** Whether its last character, but for spaces, is a line break. */
    boolean endsLine() {
        int last = content.length - 1;
        while (last >= 0 && (content[last] == 0 || content[last] == ' ')) {
            last--;
        }
        return last >= 0 && (content[last] == '\n' || content[last] == '\r');
    }

    /** Bytes that make no character are read as U+FFFD. */
    Reader text(Charset unlessMarked) {
        Charset charset = markedCharset == null ? unlessMarked : Charset.forName(markedCharset);
        return new InputStreamReader(new ByteArrayInputStream(content), charset);
    }
}
