package io.starling.client;

import io.grpc.NameResolver;
import io.grpc.NameResolver.ResolutionResult;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** gRPC's own resolver, with the addresses rotated by so many places. TLS still verifies the name as it was given. */
final class RotatedNames extends NameResolver.Factory {
    private final NameResolver.Factory usual =
            NameResolverRegistry.getDefaultRegistry().asFactory();
    private final int places;
    private final IntConsumer onCount;

    /** @param onCount hears how many addresses the name has */
    RotatedNames(int places, IntConsumer onCount) {
        this.places = places;
        this.onCount = onCount;
    }

    @Override
    public String getDefaultScheme() {
        return usual.getDefaultScheme();
    }

    @Override
    public @Nullable NameResolver newNameResolver(URI target, NameResolver.Args args) {
        NameResolver resolver = usual.newNameResolver(target, args);
        return resolver == null ? null : new Resolver(resolver);
    }

    private ResolutionResult rotated(ResolutionResult result) {
        if (!result.getAddressesOrError().hasValue()) {
            return result;
        }
        var addresses = new ArrayList<>(result.getAddressesOrError().getValue());
        onCount.accept(addresses.size());
        Collections.rotate(addresses, -places);
        return result.toBuilder()
                .setAddressesOrError(StatusOr.fromValue(addresses))
                .build();
    }

    private final class Resolver extends NameResolver {
        private final NameResolver resolver;

        Resolver(NameResolver resolver) {
            this.resolver = resolver;
        }

        @Override
        public String getServiceAuthority() {
            return resolver.getServiceAuthority();
        }

        @Override
        public void start(Listener2 listener) {
            resolver.start(new Listener2() {
                @Override
                public void onResult(ResolutionResult result) {
                    listener.onResult(rotated(result));
                }

                @Override
                public Status onResult2(ResolutionResult result) {
                    return listener.onResult2(rotated(result));
                }

                @Override
                public void onError(Status error) {
                    listener.onError(error);
                }
            });
        }

        @Override
        public void refresh() {
            resolver.refresh();
        }

        @Override
        public void shutdown() {
            resolver.shutdown();
        }
    }
}
