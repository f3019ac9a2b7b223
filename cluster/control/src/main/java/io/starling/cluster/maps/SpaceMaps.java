package io.starling.cluster.maps;

import com.google.protobuf.ByteString;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapList;
import io.starling.cluster.env.Level;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.MapEntry;
import io.starling.cluster.wire.MapFile;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.model.RequestIds;
import io.starling.roads.RoadMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes callers' requests for the maps of one space to the agent's thread. */
final class SpaceMaps implements MapPort {
    static final String NOT_CURRENT =
            "The node has not heard of its cluster's maps lately. Try again, or try another node.";
    private static final String OLDER_THAN_SPACE = "This call may have been sent before its space was made."
            + " Read the list of maps, and call again with its version as `seen`.";
    private static final int MOST_UPLOADS = 4;

    private final MapKeeper keeper;
    private final int space;
    private final String spaceName;
    private final long made;
    private final String requestId;

    SpaceMaps(MapKeeper keeper, int space, String spaceName, long made, String requestId) {
        this.keeper = keeper;
        this.space = space;
        this.spaceName = spaceName;
        this.made = made;
        this.requestId = requestId;
    }

    @Override
    public MapPort named(String name, long madeAt) {
        return new SpaceMaps(keeper, space, name, madeAt, requestId);
    }

    @Override
    public MapPort forRequest(String id) {
        return new SpaceMaps(keeper, space, spaceName, made, id);
    }

    @Override
    public Upload put(String name, long seen, Reply<MapInfo> reply, Consumer<String> onInvalid) {
        var put = new Put(wishFor(name, seen), reply, onInvalid);
        if (precedesSpace(seen)) {
            reply.outdated(OLDER_THAN_SPACE);
        } else {
            keeper.env.execute(put::begin);
        }
        return put;
    }

    @Override
    public void list(Reply<MapList> reply) {
        if (!isCurrent()) {
            reply.unavailable(NOT_CURRENT);
            return;
        }
        MapCatalog catalog = newest();
        reply.done(MapList.newBuilder()
                .setVersion(versionOf(catalog))
                .addAllMaps(mapsOf(catalog))
                .build());
    }

    @Override
    public List<MapInfo> known() {
        return mapsOf(newest());
    }

    private List<MapInfo> mapsOf(MapCatalog catalog) {
        return catalog.getEntriesList().stream()
                .filter(entry -> entry.hasFile() && entry.getSpace() == space)
                .sorted(Comparator.comparing(MapEntry::getName))
                .map(this::describe)
                .toList();
    }

    /** An absent map is deleted too, since a put of it may be on its way. */
    @Override
    public void delete(String name, long seen, Reply<Boolean> reply) {
        if (precedesSpace(seen)) {
            reply.outdated(OLDER_THAN_SPACE);
            return;
        }
        MapEntry wish = identified(wishFor(name, seen));
        keeper.env.execute(() -> {
            boolean existed = keeper.catalog().entry(space, name).hasFile();
            keeper.obstacle()
                    .ifPresentOrElse(
                            reply::unavailable,
                            () -> keeper.wish(wish, reply, reply::unavailable, () -> reply.done(existed)));
        });
    }

    @Override
    public Optional<RoadMap> find(String name) {
        boolean current = isCurrent();
        OptionalLong hash = keeper.env.maps().names.hashOf(space, name);
        if (hash.isEmpty() && current) {
            throw new BadInput(MapRules.unknown(name));
        }
        return hash.isEmpty() ? Optional.empty() : keeper.env.maps().find(hash.getAsLong());
    }

    @Override
    public boolean isComing(String name) {
        return keeper.env.maps().names.hashOf(space, name).stream().allMatch(keeper::mayGet);
    }

    @Override
    public boolean standsFor(String name, long hash) {
        return keeper.env.maps().names.hashOf(space, name).equals(OptionalLong.of(hash));
    }

    /** The cuts of release 0.8.0 bring no catalog, so the polls must be current too. */
    private boolean isCurrent() {
        return keeper.env.maps().names.isCurrent(keeper.env.nanos()) && keeper.isCurrent();
    }

    /** Of those that the cuts and the polls have brought. */
    private MapCatalog newest() {
        MapCatalog ofCuts = keeper.env.maps().names.catalog();
        MapCatalog ofPolls = keeper.catalog().stored();
        return ofCuts.getVersion() > ofPolls.getVersion() ? ofCuts : ofPolls;
    }

    /** So what was read in a forerunner of the space is older than anything that is read in it. */
    private long versionOf(MapCatalog catalog) {
        return Math.max(Math.max(1, made), catalog.getVersion());
    }

    /** The lists of release 0.8.0 may have a version from before their space. */
    private boolean precedesSpace(long seen) {
        return seen > 0 && seen < made && keeper.env.level().current() >= Level.EIGHT;
    }

    /** No acknowledged change that a caller has seen is newer than what this node knew when the call arrived. */
    private MapEntry.Builder wishFor(String name, long seen) {
        long known = versionOf(newest());
        return MapEntry.newBuilder()
                .setSpace(space)
                .setName(name)
                .setVersion(seen <= 0 ? known : Math.min(seen, known));
    }

    /** Another call that reuses the id is not taken for a copy. A copy is known even if its space has been made again. */
    private MapEntry identified(MapEntry.Builder wish) {
        if (requestId.isEmpty() || keeper.env.level().current() < Level.EIGHT) {
            return wish.build();
        }
        String call = spaceName + "/" + wish.getName() + "/" + wish.getFile().getHash() + "/" + requestId;
        return wish.setRequest(RequestIds.hash(call)).build();
    }

    private MapInfo describe(MapEntry entry) {
        MapFile file = entry.getFile();
        var info = MapInfo.newBuilder()
                .setName(entry.getName())
                .setHash(RoadMap.text(file.getHash()))
                .setProfile(file.getProfile())
                .setBytes(file.getBytes());
        keeper.env.maps().find(file.getHash()).ifPresent(map -> info.setOldRules(map.hasOldRules()));
        keeper.orders().getSpreadsList().stream()
                .filter(spread -> spread.getFile().equals(file))
                .forEach(spread -> info.setNodesLacking(spread.getLacking()).setLost(spread.getLost()));
        return info.build();
    }

    /** All but its {@link Upload} methods are for the agent's thread. */
    private final class Put implements Upload {
        private final MapEntry.Builder wish;
        private final Reply<MapInfo> reply;
        private final Consumer<String> onInvalid;
        private MapFolder.@Nullable Draft draft;

        Put(MapEntry.Builder wish, Reply<MapInfo> reply, Consumer<String> onInvalid) {
            this.wish = wish;
            this.reply = reply;
            this.onInvalid = onInvalid;
        }

        @Override
        public void add(ByteString piece, Runnable then) {
            withDraft(own -> own.append(piece, then));
        }

        @Override
        public void end() {
            withDraft(own -> own.finish(this::onStored));
        }

        @Override
        public void close() {
            withDraft(own -> {
                own.discard();
                draft = null;
                keeper.uploads.remove(Integer.valueOf(space));
            });
        }

        void begin() {
            Optional<String> limit = keeper.catalog()
                    .refusal(wish.clone().setFile(MapFile.getDefaultInstance()).build());
            Optional<String> obstacle = keeper.obstacle();
            if (obstacle.isPresent()) {
                reply.unavailable(obstacle.get());
            } else if (limit.isPresent()) {
                onInvalid.accept(limit.get());
            } else if (Collections.frequency(keeper.uploads, space) >= MOST_UPLOADS) {
                reply.unavailable("The node is taking " + MOST_UPLOADS
                        + " maps of this space, which is its limit. Try again soon.");
            } else {
                keeper.uploads.add(space);
                draft = keeper.folder().newDraft(0, this::onFailure);
            }
        }

        private void withDraft(Consumer<MapFolder.Draft> use) {
            keeper.env.execute(() -> Optional.ofNullable(draft).ifPresent(use));
        }

        private void onStored(RoadMap map) {
            wish.getFileBuilder()
                    .setHash(map.hash())
                    .setBytes(map.file().limit())
                    .setProfile(map.profile().word());
            keeper.wish(identified(wish), reply, onInvalid, () -> reply.done(describe(wish.build())));
        }

        private void onFailure(RuntimeException failure) {
            if (failure instanceof BadInput bad) {
                onInvalid.accept(bad.getMessage());
            } else {
                reply.unavailable(keeper.env.self().node() + " cannot take the map: " + failure.getMessage() + ".");
            }
        }
    }
}
