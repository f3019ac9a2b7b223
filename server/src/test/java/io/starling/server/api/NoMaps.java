package io.starling.server.api;

import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapList;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Reply;
import io.starling.roads.RoadMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The road maps of a made-up gateway. */
final class NoMaps implements MapPort {
    volatile List<MapInfo> known = List.of();

    @Override
    public MapPort named(String space, long made) {
        return this;
    }

    @Override
    public MapPort forRequest(String id) {
        return this;
    }

    @Override
    public Upload put(String name, long seen, Reply<MapInfo> reply, Consumer<String> onInvalid) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void list(Reply<MapList> reply) {
        reply.done(MapList.getDefaultInstance());
    }

    @Override
    public List<MapInfo> known() {
        return known;
    }

    @Override
    public void delete(String name, long seen, Reply<Boolean> reply) {
        reply.done(false);
    }

    @Override
    public Optional<RoadMap> find(String name) {
        return Optional.empty();
    }

    @Override
    public boolean isComing(String name) {
        return false;
    }

    @Override
    public boolean standsFor(String name, long hash) {
        return false;
    }
}
