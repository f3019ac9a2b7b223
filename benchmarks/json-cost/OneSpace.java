import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.WritePort;
import io.starling.model.SpaceRules;
import java.util.Optional;
import java.util.function.Consumer;

/** The spaces of a made-up gateway, which has none but {@code default}. */
final class OneSpace implements SpacePort {
    final Ports ports;

    OneSpace(MadeUpGateway gateway) {
        ports = new Ports(gateway, gateway, gateway, null, this);
    }

    @Override
    public Optional<Ports> find(String name) {
        return Optional.of(ports).filter(same -> name.equals(SpaceRules.DEFAULT));
    }

    @Override
    public boolean isCurrent() {
        return true;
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
