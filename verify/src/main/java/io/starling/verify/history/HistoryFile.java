package io.starling.verify.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Events in the order of their ends. The file is gzip, whose checksum covers it. */
public final class HistoryFile implements Consumer<Event>, Closeable {
    private static final String FORMAT = "starling history 1";
    private static final int BUFFER_BYTES = 1 << 16;

    private final OutputStream file;
    private final CodedOutputStream out;
    private long previous;

    public HistoryFile(Path path) throws IOException {
        file = new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES);
        out = CodedOutputStream.newInstance(file);
        out.writeStringNoTag(FORMAT);
    }

    @Override
    public void accept(Event event) {
        try {
            out.writeStringNoTag(event.kind().name());
            out.writeStringNoTag(event.source());
            out.writeStringNoTag(event.note());
            out.writeSInt64NoTag(event.got() - previous);
            out.writeSInt64NoTag(event.got() - event.sent());
            out.writeSInt64NoTag(event.got() - event.reached());
            out.writeBytesNoTag(event.request());
            out.writeBytesNoTag(event.reply());
            previous = event.got();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            out.flush();
        }
    }

    public static void read(Path path, Consumer<Event> reader) {
        try (InputStream file = new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES)) {
            CodedInputStream in = CodedInputStream.newInstance(file);
            if (!in.readString().equals(FORMAT)) {
                throw new IOException("it does not start with '" + FORMAT + "'");
            }
            long got = 0;
            while (!in.isAtEnd()) {
                in.resetSizeCounter();
                Event.Kind kind = Event.Kind.valueOf(in.readString());
                String source = in.readString();
                String note = in.readString();
                got += in.readSInt64();
                long sent = got - in.readSInt64();
                long reached = got - in.readSInt64();
                reader.accept(new Event(kind, source, sent, reached, got, in.readBytes(), in.readBytes(), note));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(path + " is not a whole record of `starling verify`: " + e, e);
        }
    }
}
