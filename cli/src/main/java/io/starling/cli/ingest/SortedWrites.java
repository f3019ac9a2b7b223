package io.starling.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.io.ByteStreams;
import io.starling.api.v1.Write;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts more writes than fit in memory by epoch and sequence number, in a file that does not outlast the process. */
final class SortedWrites implements AutoCloseable {
    private static final int RUN_BYTES = 64 << 20;
    private static final int OBJECT_BYTES = 200;

    private static final Comparator<Write> OLDEST =
            Comparator.comparingLong(Write::getEpoch).thenComparingLong(Write::getSeq);

    /** Of two writes with one version the first stays, so a tie goes by the order in which they were added. */
    private record Stored(Write write, long runStart) {}

    private final Path folder;
    private final int runBytes;
    private final FileChannel file;
    private final List<Iterator<Stored>> runs = new ArrayList<>();
    private final List<Write> unsorted = new ArrayList<>();
    private long unsortedBytes;

    SortedWrites() {
        this(Path.of(System.getProperty("java.io.tmpdir")), RUN_BYTES);
    }

    SortedWrites(Path folder, int runBytes) {
        this.folder = folder;
        this.runBytes = runBytes;
        try {
            file = FileChannel.open(
                    Files.createTempFile(folder, "starling-ingest", null), READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException failure) {
            throw inWords(failure);
        }
    }

    void add(Write write) {
        unsorted.add(write);
        unsortedBytes += OBJECT_BYTES + write.getSerializedSize();
        if (unsortedBytes >= runBytes) {
            storeRun();
        }
    }

    /** It may be called once, after the last {@link #add}. */
    Iterator<Write> inOrder() {
        storeRun();
        var order = Comparator.comparing(Stored::write, OLDEST).thenComparingLong(Stored::runStart);
        return Iterators.transform(Iterators.mergeSorted(runs, order), Stored::write);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void storeRun() {
        unsorted.sort(OLDEST);
        try {
            long start = file.position();
            var out = new BufferedOutputStream(Channels.newOutputStream(file));
            for (Write write : unsorted) {
                write.writeDelimitedTo(out);
            }
            out.flush();
            runs.add(new Run(start, file.position()));
        } catch (IOException failure) {
            throw inWords(failure);
        }
        unsorted.clear();
        unsortedBytes = 0;
    }

    private UncheckedIOException inWords(IOException failure) {
        return new UncheckedIOException(
                "The backlog cannot be sorted in " + folder + ". Make room there, or name another folder in"
                        + " STARLING_JAVA_OPTS=-Djava.io.tmpdir=DIR. The cause: " + failure,
                failure);
    }

    private final class Run extends AbstractIterator<Stored> {
        private final long start;
        private final InputStream bytes;
        private long next;

        Run(long start, long end) {
            this.start = start;
            next = start;
            bytes = new BufferedInputStream(ByteStreams.limit(Channels.newInputStream(file), end - start));
        }

        /** The runs share the file's position. */
        @Override
        protected @Nullable Stored computeNext() {
            try {
                file.position(next);
                Write write = Write.parseDelimitedFrom(bytes);
                next = file.position();
                return write == null ? endOfData() : new Stored(write, start);
            } catch (IOException failure) {
                throw inWords(failure);
            }
        }
    }
}
