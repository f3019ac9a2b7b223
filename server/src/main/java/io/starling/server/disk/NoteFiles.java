package io.starling.server.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.cluster.env.Notes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/** One small file for each note. The folder is made only when it is first needed. */
public record NoteFiles(Path folder, String owner) implements Notes {
    /** The variable that names the user's folder for state. */
    public static final String STATE_HOME = "XDG_STATE_HOME";

    /**
     * An actor's notes, as the XDG Base Directory Specification places them.
     *
     * @param stateHome the value of {@link #STATE_HOME} in the node's process
     * @param place of the actor's folder
     */
    public static NoteFiles of(String stateHome, String cluster, String node, String place) {
        String identity = String.join("\n", cluster, node, place);
        Path state = Path.of(stateHome);
        if (!state.isAbsolute()) {
            // Java calls the home of an unknown user "?", which must not become a folder beside the data.
            state = Path.of("/").resolve(System.getProperty("user.home")).resolve(".local/state");
        }
        return new NoteFiles(
                state.resolve("starling"),
                UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString());
    }

    @Override
    public OptionalLong read(String name) {
        Path file = folder.resolve(name);
        try {
            return Files.exists(file)
                    ? OptionalLong.of(
                            Long.parseLong(Files.readString(file, US_ASCII).strip()))
                    : OptionalLong.empty();
        } catch (IOException | NumberFormatException e) {
            throw new IllegalStateException("Cannot read the number in " + file + ": " + e, e);
        }
    }

    @Override
    public void write(String name, long number) {
        try {
            new FileDisk(folder).replace(name, name + "." + owner + ".new", (number + "\n").getBytes(US_ASCII));
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(NoteFiles.class)
                    .warn("{}. Set XDG_STATE_HOME to a lasting folder outside the data folder.", e.getMessage());
        }
    }

    @Override
    public Optional<String> obstacle() {
        String trial = "trial-" + owner;
        try {
            var disk = new FileDisk(folder);
            disk.replace(trial, trial + ".new", new byte[1]);
            disk.delete(trial);
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public String place(String name) {
        return folder.resolve(name).toString();
    }
}
