package io.starling.server.api.http;

import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Workers;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.disk.TempFolder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file for the part of a response that cannot be sent yet. Most HTTP libraries read nothing until they have
 * sent all, so to wait for one would be a deadlock.
 */
final class Spool {
    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

    private final Response response;
    private final CallerFiles files;
    private final Budget.Account disk;
    private @Nullable FileChannel file;
    private long readAt;
    private long writeAt;
    private boolean hasTakenFile;
    private @Nullable String refusal;

    Spool(Exchange exchange, Budget budget) {
        response = exchange.response;
        files = exchange.channel.files;
        this.disk = budget.open();
    }

    void add(byte[] piece, int length) throws IOException {
        Workers.endTurn();
        refusal = disk.add(length) ? refusal : disk.refusal();
        try {
            if (file == null) {
                takeFile();
                file = FileChannel.open(
                        Files.createTempFile(TempFolder.get(), "starling-replies", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            for (ByteBuffer rest = ByteBuffer.wrap(piece, 0, length); rest.hasRemaining(); ) {
                writeAt += file.write(rest, writeAt);
            }
        } catch (IOException failure) {
            LOG.warn(
                    "Hanging up on a writer: its unread replies do not fit in {}: {}",
                    TempFolder.get(),
                    failure.toString());
            throw failure;
        }
        Workers.giveWay();
    }

    /** One of the last is enough to answer the lines that were taken. */
    private void takeFile() throws IOException {
        hasTakenFile = hasTakenFile || files.take(CallerFiles.Use.CALL);
        if (!hasTakenFile) {
            throw new IOException(files.refusal());
        }
        refusal = files.allows(CallerFiles.Use.SERVED_CALLER) ? refusal : files.refusal();
    }

    /** Sends as much of the file as the socket has room for. */
    void pump() throws IOException {
        while (file != null && !isEmpty() && response.hasRoom()) {
            Workers.endTurn();
            ByteBuffer piece = ByteBuffer.allocate((int) Math.min(LineOutput.PIECE_BYTES, writeAt - readAt));
            while (piece.hasRemaining()) {
                if (file.read(piece, readAt + piece.position()) < 0) {
                    throw new EOFException("The file of unread replies was cut short");
                }
            }
            readAt += piece.capacity();
            response.sendNow(piece.array(), piece.capacity());
            if (isEmpty()) {
                file.truncate(0);
                disk.give(writeAt);
                readAt = 0;
                writeAt = 0;
            }
        }
    }

    boolean isEmpty() {
        return readAt == writeAt;
    }

    /** Why the caller should stop adding, or null. Once set, it stays. */
    @Nullable
    String refusal() {
        return refusal;
    }

    void close() {
        disk.close();
        if (hasTakenFile) {
            hasTakenFile = false;
            files.give();
        }
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException failure) {
            LOG.warn("Cannot close a temporary file: {}", failure.toString());
        }
    }
}
