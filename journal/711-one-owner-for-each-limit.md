# One owner for each limit

**Problem.** An independent design review, made by a model, found the promise of 500 ms as 370, 400, 430 and 500 in four classes, and nine timeouts that each decide whether a node is gone. Nothing kept their order.
Freshness also had two protocols: tickets, and the *debts* of level 5, which the leader audited.

**Decision.** `Freshness` derives the limits from the promise, and `Silences` lists the timeouts. Each checks its order when it is loaded, so a change that breaks it stops every test. No value has changed.

The nine are not derived from one number. Each was tuned against another cost, and a formula that happens to give today's values would only hide that. The clients keep their own limits, since they do not depend on `cluster`.

The protocol of level 5 is deleted. Its last commit is 74fe2608. The questions that a node puts to the ledger about its failed writes keep their numbers on the wire, as `SieveMessage`.
A new node of 0.7.0 starts at level 5, and may send the leader a debt. That is ignored, and nothing is lost by it: such a node also says its word until it has joined.
