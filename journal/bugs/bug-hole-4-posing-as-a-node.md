# hole-4: anybody can pose as a node that stands by

**Found by** the independent tests of the public port, of the connectors and of histories, run by a model.

**How it showed.** The four bytes `LINK`, with no token or certificate, made every subscriber's pongs 150 ms later for as long
as the connection lived. The link of a lost machine did the same for hours. After `PASS` a caller could choose its own stamps.

**Cause.** The public port asks for no client certificate, and believed both openings. Neither kind of connection had a time limit.

**Fix.** A node sends four bytes in the clear before TLS, and the port then uses the nodes' mutual TLS. Only there do the
openings count. Asking every client for an optional certificate would have shown a dialog in some browsers. A link that is
silent for 3 s ends. A passed connection names its link, and ends with it.

Without `--tls` there are no certificates, and the openings are believed, as anything is on the nodes' own port. They then
give no role, since a passed caller also needs the gateway's tokens.

**Cost.** The protocol between the two nodes has changed.

**Tests.** In `StandbyTrustTest`: `aClientIsNotTakenForANode`, `onlyACertificateOfTheGatewaysAuthorityPassesCallersOn` and
`aNodeThatFallsSilentLosesItsCallersAndItsAllowance`.
