package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.rows.BatchLegend;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A table that runs on the code of a release's package. Only bytes pass between that code and this. */
final class ReleasedTable {
    private static final String LEDGER = "io.starling.cluster.ledger.";

    private final int format;
    private final ClassLoader release;
    private final Object table;
    private final Object applier;

    ReleasedTable(Path folder, int format) throws IOException, ReflectiveOperationException {
        this.format = format;
        List<URL> jars = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder.resolve("lib"), "*.jar")) {
            for (Path jar : files) {
                jars.add(jar.toUri().toURL());
            }
        }
        release = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        table = type(LEDGER + "table.Table").getConstructors()[0].newInstance(0, 1L);
        applier = type(LEDGER + "table.Applier").getConstructors()[0].newInstance(new Object[1]);
    }

    /** The limit in the release's own encoding. */
    int limit(long ceilingBytes, boolean newIds) throws ReflectiveOperationException {
        String name = format == 2 ? "rows.Room" : "rows.GrowthLimit";
        return format == 1 ? 0 : (int) call(type(LEDGER + name), "of", ceilingBytes, newIds);
    }

    /** Leaves out the writes that the release calls invalid. */
    ByteString pack(List<Write> writes, int limit) throws ReflectiveOperationException {
        if (format >= BatchLegend.FIRST_FORMAT) {
            return TestTable.pack(writes);
        }
        Object writer = type(LEDGER + "rows.RowWriter").getConstructors()[0].newInstance(1);
        if (format == 2) {
            call(writer, "allow", limit);
        }
        for (Write write : writes) {
            Object theirs = call(type(Write.class.getName()), "parseFrom", (Object) write.toByteArray());
            try {
                call(type("io.starling.model.WriteRules"), "check", theirs);
            } catch (InvocationTargetException invalid) {
                continue;
            }
            call(writer, "add", theirs);
        }
        return ByteString.copyFrom((byte[]) call(writer, "bytes"), 0, (int) call(writer, "size"));
    }

    void apply(List<ByteString> entries, int limit, long snapshot) throws ReflectiveOperationException {
        List<Object> theirs = new ArrayList<>();
        var own = new TestEntries(entries, format, limit);
        for (int entry = 0; entry < own.count(); entry++) {
            theirs.add(theirs(own.rows(entry)));
        }
        if (format < 3) {
            call(applier, "apply", table, theirs, snapshot, (Consumer<Object>) exceptions -> {});
            return;
        }
        Object step = Proxy.newProxyInstance(
                release, new Class<?>[] {type(LEDGER + "table.Entries")}, (self, method, arguments) -> {
                    return switch (method.getName()) {
                        case "count" -> theirs.size();
                        case "rows" -> theirs.get((int) arguments[0]);
                        case "legend" ->
                            type(BatchLegend.class.getName())
                                    .getConstructors()[0]
                                    .newInstance(theirs(
                                            own.legend((int) arguments[0]).encoded()));
                        case "format" -> format;
                        case "limit" -> limit;
                        default -> null;
                    };
                });
        call(applier, "apply", table, step, snapshot);
    }

    /** As {@link RecordedLog#digest} takes them. */
    List<StoredObject> contents(long snapshot) throws IOException, ReflectiveOperationException {
        Object image = call(table, "image");
        List<StoredObject> contents = new ArrayList<>();
        for (int slot : IntStream.range(0, (int) call(image, "slots")).toArray()) {
            var held =
                    (Optional<?>) (format == 1 ? call(image, "stored", slot) : call(image, "stored", slot, snapshot));
            contents.add(StoredObject.parseFrom(held.isEmpty() ? ByteString.EMPTY : encoded(held.get())));
        }
        for (int run = 0; run < (int) call(image, "keyRuns"); run++) {
            for (Object key : (List<?>) call(image, "keys", run, snapshot)) {
                contents.add(StoredObject.parseFrom(encoded(key)));
            }
        }
        if (format >= 3) {
            call(image, "close");
        }
        return contents;
    }

    List<ByteString> checkpoint() throws ReflectiveOperationException {
        Object parts = format < 3
                ? call(call(table, "image"), "parts")
                : call(type(LEDGER + "table.TableImage"), "partsOf", table);
        List<ByteString> checkpoint = new ArrayList<>();
        for (Object part : (List<?>) parts) {
            checkpoint.add(encoded(part));
        }
        return checkpoint;
    }

    private Object theirs(ByteString bytes) throws ReflectiveOperationException {
        return call(type(ByteString.class.getName()), "copyFrom", (Object) bytes.toByteArray());
    }

    private Class<?> type(String name) throws ClassNotFoundException {
        return release.loadClass(name);
    }

    private static ByteString encoded(Object message) throws ReflectiveOperationException {
        return ByteString.copyFrom((byte[]) call(message, "toByteArray"));
    }

    /** Calls a method of an object, or a static one of a class. One that returns nothing gives its target. */
    private static Object call(Object target, String name, Object... arguments) throws ReflectiveOperationException {
        for (Method method : (target instanceof Class<?> type ? type : target.getClass()).getMethods()) {
            Class<?>[] types = method.getParameterTypes();
            if (method.getName().equals(name)
                    && types.length == arguments.length
                    && IntStream.range(0, types.length)
                            .allMatch(i -> types[i].isPrimitive() || types[i].isInstance(arguments[i]))) {
                return Objects.requireNonNullElse(method.invoke(target, arguments), target);
            }
        }
        throw new NoSuchMethodException(name);
    }
}
