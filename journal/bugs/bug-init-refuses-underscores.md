# `init`, `verify` and webhooks refused a name with an underscore

**Found** by running the commands against a node called `fleet_node`, as Docker names its services. The node started and printed the `init` command to run,
which ended with "Invalid DNS name". The code of `verify` and of `forward --webhook` had the same limit.

**Cause.** These three do not use the client. gRPC's resolver and the JDK's HTTP client both take the host from `java.net.URI`, which allows no underscore.

**Fix.** `Urls.forClient` looks such a name up and puts the address in its place. A node that passes on a post for a stream did so already, and now shares it. `UnderscoresIT`.

**Cost.** Such a webhook gets its address as `Host`, not its name. With TLS these names are still refused, as `certs` refuses them.
