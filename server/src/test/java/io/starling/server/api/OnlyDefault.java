package io.starling.server.api;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.WritePort;
import io.starling.model.SpaceRules;
import java.util.Optional;
import java.util.function.Consumer;

/** The spaces of a made-up gateway, which has none but {@code default}. */
final class OnlyDefault implements SpacePort {
    private final Ports ports;
    private final ScriptedPorts cluster;

    private OnlyDefault(ScriptedPorts cluster, FencePort fences) {
        this.cluster = cluster;
        ports = new Ports(cluster, cluster, cluster, fences, new NoMaps(), this);
    }

    static Ports of(ScriptedPorts cluster, FencePort fences) {
        return new OnlyDefault(cluster, fences).ports;
    }

    @Override
    public Optional<Ports> find(String name) {
        return Optional.of(ports).filter(same -> name.equals(SpaceRules.DEFAULT));
    }

    @Override
    public boolean isCurrent() {
        return cluster.knowsSpaces;
    }

    @Override
    public boolean hasOthers() {
        return false;
    }

    @Override
    public ClusterStatus show(ClusterStatus status, Sight sight) {
        return status;
    }

    @Override
    public void list(Reply<SpaceList> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void put(Space space, Reply<Space> reply, Consumer<String> onInvalid) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void delete(DeleteSpaceRequest request, Reply<Boolean> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public WritePort.Export exportAll() {
        throw new UnsupportedOperationException();
    }
}
