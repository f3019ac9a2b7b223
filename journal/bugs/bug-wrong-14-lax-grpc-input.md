# wrong-14: gRPC takes input that HTTP refuses

**Found by** the independent test of the public port, run by a model.

**How it showed.** A tag of the wrong wire type was `applied`, and cleared the object's tags. A watch with an unknown field or a
version of 2^64 - 1 was accepted, and a corner of the wrong type was left out of its ring.

**Cause.** Protobuf treats a field of the wrong type as unknown, and only some messages were checked for unknown fields.

**Fix.** Tags, polygons, rings, watches, their operations, questions and every request are checked. Versions and pings must be
under 2^63. A call over HTTP/1.1 whose last message is cut short fails. Protobuf itself allows a field twice, so the API's
page says what that means.

**Cost.** A client with a newer `.proto` gets an error for any field that this server lacks.

**Tests.** In `RealNodeTest`: `aTagOfTheWrongTypeIsInvalid`, `aWatchWithAnUnknownFieldOrTooHighAVersionIsRejected` and
`anUnknownFieldOutsideAnyEntryFailsItsCall`. `BalancerTest.grpcPassesAsHttp1ButNotFromAnotherSite`.
