package io.starling.server.api;

import com.google.common.collect.Sets;
import io.starling.model.BadInput;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Grants;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a file of {@link TokenLines}. A change to a token counts once it has lasted a second, whatever other lines do. Any thread may call. */
final class TokenFile {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

    /** Between two looks. */
    static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A more recent change may come from a file that is half written. */
    private static final long STILL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Path file;
    private final MountSource source;
    private final LongSupplier clock;
    private volatile TokenLines inForce;
    private volatile int version;
    private volatile long lookedNanos;
    private volatile Optional<String> unread = Optional.empty();
    private TokenLines seen;
    private long faultsChangedNanos;

    /** For each token whose change does not count yet. */
    private final Map<String, Long> changedNanos = new HashMap<>();

    /** Throws {@link BadInput} for a bad line. */
    TokenFile(Path file, LongSupplier clock) throws IOException {
        this(file, MountSource.OWN_MOUNTS, clock);
    }

    TokenFile(Path file, Path mounts, LongSupplier clock) throws IOException {
        this.file = file;
        this.clock = clock;
        source = new MountSource(file, mounts);
        if (source.isOfFile()) {
            throw BadInput.of(
                    "%s is mounted by itself, so it would keep its revoked tokens once you replace it outside. Mount its folder instead",
                    file);
        }
        seen = read();
        inForce = seen;
        lookedNanos = clock.getAsLong();
        faultsChangedNanos = lookedNanos;
        if (!inForce.faults().isEmpty()) {
            throw BadInput.of("%s", inForce.faults().get(0));
        }
    }

    /** Rises whenever the tokens change. */
    int version() {
        if (clock.getAsLong() - lookedNanos >= PERIOD_NANOS) {
            lookedNanos = clock.getAsLong();
            look();
        }
        return version;
    }

    /** By each token's {@link Grants#digest}. */
    Map<String, Caller> roles() {
        version();
        return inForce.grants();
    }

    /** Words to follow the node's name. */
    Optional<String> complaint() {
        version();
        return currentComplaint();
    }

    private Optional<String> currentComplaint() {
        TokenLines lines = inForce;
        String effect = lines.grants().isEmpty() ? "accepts no token: " : "skips a bad line among its tokens: ";
        return unread.or(() -> lines.faults().stream().findFirst().map(effect::concat));
    }

    private synchronized void look() {
        Optional<String> before = currentComplaint();
        Optional<String> failed = Optional.empty();
        try {
            follow(read());
        } catch (NoSuchFileException | AccessDeniedException withdrawn) {
            follow(new TokenLines(Map.of(), List.of(cannotRead(withdrawn))));
        } catch (IOException failure) {
            // This says nothing of the file. A flood of connections can use up the process's descriptors.
            failed = Optional.of("keeps its earlier tokens, revoked ones too: " + cannotRead(failure));
        }
        unread = failed;
        if (!currentComplaint().equals(before)) {
            currentComplaint().ifPresent(words -> LOG.warn("This node {}", words));
        }
    }

    private TokenLines read() throws IOException {
        if (!source.isGone()) {
            return TokenLines.read(file);
        }
        String fault = file + " is mounted from a folder that has been replaced or deleted since. Restart the"
                + " container. To change tokens without that, replace only the file";
        return new TokenLines(Map.of(), List.of(fault));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this method writes it.
    private void follow(TokenLines lines) {
        long now = clock.getAsLong();
        for (String token : Sets.union(seen.grants().keySet(), lines.grants().keySet())) {
            if (!Objects.equals(seen.grants().get(token), lines.grants().get(token))) {
                changedNanos.put(token, now);
            }
        }
        faultsChangedNanos = lines.faults().equals(seen.faults()) ? faultsChangedNanos : now;
        seen = lines;

        Map<String, Caller> grants = new HashMap<>(inForce.grants());
        for (String token : List.copyOf(changedNanos.keySet())) {
            if (now - changedNanos.getOrDefault(token, now) >= STILL_NANOS) {
                changedNanos.remove(token);
                grants.compute(token, (same, former) -> lines.grants().get(token));
            }
        }
        var next = new TokenLines(grants, now - faultsChangedNanos >= STILL_NANOS ? lines.faults() : inForce.faults());
        if (!next.equals(inForce)) {
            inForce = next;
            version++;
            LOG.info("Read {} tokens from {}", inForce.grants().size(), file);
        }
    }

    private String cannotRead(IOException failure) {
        return file + " cannot be read (" + failure.getClass().getSimpleName() + ")";
    }
}
