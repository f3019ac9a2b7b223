package io.starling.cli;

import io.starling.server.disk.OwnerOnly;
import io.starling.server.process.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.logging.ConsoleHandler;
import java.util.logging.FileHandler;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.Logger;
import java.util.stream.IntStream;

/** Where log lines go. SLF4J, Netty and gRPC all end in the JDK's logging, which can rotate files by itself. */
public final class Logs {
    private static final int FILE_BYTES = 8 << 20;
    private static final int FILES = 2;

    private Logs() {}

    /** Must come before any other use of logging. */
    static void toConsole() {
        System.setProperty("java.util.logging.manager", Lasting.class.getName());
        sendTo(new ConsoleHandler());
        boolean debug = System.getenv("STARLING_DEBUG") != null;
        Held.STARLING.setLevel(debug ? Level.FINE : Level.INFO);
        Held.KAFKA.setLevel(debug ? Level.INFO : Level.WARNING);
    }

    /** From now on no line blocks its thread. Flush {@link System#err} or call {@link NodeProcess#flushLog} before the process ends. */
    static void neverBlock() {
        Logger root = Logger.getLogger("");
        for (Handler handler : root.getHandlers()) {
            var queued = new QueuedLog(handler);
            root.removeHandler(handler);
            root.addHandler(queued);
            if (handler instanceof ConsoleHandler) {
                System.setErr(queued.before(System.err));
            }
        }
    }

    /** Writes {@code file.0}, and keeps the lines before those in {@code file.1}. */
    static void toFile(Path file) throws IOException {
        sendTo(new FileHandler(file.toString().replace("%", "%%"), FILE_BYTES, FILES, true));
        // New files are private by the launcher's umask.
        IntStream.range(0, FILES)
                .mapToObj(number -> Path.of(file + "." + number))
                .filter(Files::exists)
                .forEach(OwnerOnly::restrict);
    }

    private static void sendTo(Handler handler) {
        Logger root = Logger.getLogger("");
        for (Handler old : root.getHandlers()) {
            root.removeHandler(old);
        }
        LogLines.apply(handler);
        handler.setLevel(Level.ALL);
        root.addHandler(handler);
    }

    /** The JDK's own manager drops its handlers at SIGTERM, when a node still has its handover to log. */
    public static final class Lasting extends LogManager {
        @Override
        public void reset() {}
    }

    /** The JDK forgets a logger's level unless something refers to the logger. */
    private static final class Held {
        static final Logger STARLING = Logger.getLogger("io.starling");
        static final Logger KAFKA = Logger.getLogger("org.apache.kafka");
    }
}
