# With several addresses, the Python and TypeScript clients did not say why none answered

**Found by** an independent try of the fix that keeps these clients to one cluster, run by a model, from reading. That fix caused it.

**How it showed.** A client whose TLS did not match its servers' said only that "none has answered as a cluster's node".

**Cause.** The first question to all servers dropped its failures.

**Fix.** The error has the first of them. It costs nothing.

**Tests.** "It says why no server has answered", in each client's tests of identity.
