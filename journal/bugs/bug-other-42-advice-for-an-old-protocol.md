# `ingest` told the operator of Kafka 2.8 to upgrade to 2.8

**Found by** the independent test of connectors, run by a model.

**Cause.** Brokers of 2.8 give topics no id while their `inter.broker.protocol.version` is older. The message knew only of older brokers.

**Fix.** It names both conditions, and so does the manual. Asking the brokers for that setting would need another right.

**Test.** `TopicsTest.brokersThatGiveTopicsNoIdAreRefused`.
