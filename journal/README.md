# The journal

Each file records one decision: the problem, every option that was tried with its numbers, and the choice. Files are not updated when the design moves on,
so start from this list of the decisions that hold today. Entries below 700 that speak of running at level 5, of debts, or of growing from one node describe earlier releases. [bugs/](bugs) has a file for each bug, with its cause and the cost of its fix.

| Area | Decisions |
|---|---|
| The ledger | [No primaries](100-a-ledger-without-primaries.md), [one log for a node](10-shared-log.md), [catching up by image](11-catch-up-by-image.md) or [from logs](381-catching-up-from-logs.md), [logs and images in place](233-logs-and-images-in-place.md), [a ceiling on memory](115-a-ceiling-in-every-row.md), [finding copies that differ](322-copies-that-differ.md), [clones](420-clones-are-compared-at-once.md) |
| What a write means | [Versions for tags](315-versions-for-tags-and-marks.md), [forgetting](316-the-horizon-of-forgetting.md), [claims](230-claims-with-a-holder.md), [downtime and wrong clocks](320-downtime-and-wrong-clocks.md), [short stalls and marks' versions](377-three-wrong-answers-that-were-left.md), [time in doubt](440-time-in-doubt.md) [stands still](473-snapshot-time-stands-in-doubt.md), [late copies](321-late-copies.md), [proving a late write first](715-proving-a-late-write-first.md), [an unknown write's last snapshot](326-a-last-snapshot-for-unknown-writes.md) |
| Flow control | [Links](380-backlog-and-precedence.md), [writes](391-flow-control-of-writes.md), [dead or slow](392-dead-or-slow.md), [feeds](401-feeds-that-follow-the-host.md), [results](411-late-results-are-merged.md), [leaving a dead node](413-leaving-a-dead-node.md), [what still feeds a stall](382-what-still-feeds-a-stall.md), [short CPU](477-what-takes-a-short-cpu.md), [a waking node](478-a-waking-node-on-full-links.md), [what fed a stall after that](480-being-late-makes-less-work.md), [a queue or a pause](481-queues-and-pauses-on-a-link.md), [pacing by late hosts](482-pacing-by-late-hosts.md), [dropped tags and HTTP credit](483-dropped-tags-and-http-credit.md), [what a restart sets off](580-what-a-restart-sets-off.md), [runs at 80%](581-runs-at-four-fifths.md) |
| Faults | [A lost leader](490-a-lost-leader-hop-by-hop.md), [nothing waits for everything](491-nothing-waits-for-everything.md), [a lost majority](551-recovering-a-lost-majority.md), [what a lost leader sets off](590-what-a-lost-leader-sets-off.md), [a quicker failover](754-a-quicker-failover.md), [repair and return](591-repair-and-return.md), [starts in a backlog](592-starts-in-a-backlog.md) |
| Large clusters | [A reserve of hosts](520-a-reserve-of-hosts.md), [relays](56-relays.md) and [whom they wait for](521-the-second-steady-state.md), [what a small host pays](522-what-a-small-host-pays.md), [roles that grow](560-roles-on-separate-machines.md), [200 machines](562-the-check-on-200-machines.md), [the compiler on one core](620-the-compiler-on-one-core.md), [a gateway among 1,000 hosts](621-a-gateway-among-a-thousand-hosts.md), [the feed's pieces](622-pieces-of-the-feed.md), [no reserve on shared cores](623-no-reserve-on-shared-cores.md), [many large machines](660-what-limits-large-machines.md), [the last runs](661-the-last-runs-on-many-machines.md) |
| Using all cores | [The ledger](810-a-ledger-on-all-cores.md), [the cutter](811-what-the-cutter-checks.md), [a host](821-a-host-that-uses-all-its-threads.md) and [how many helpers it takes](901-how-many-helpers.md), [a gateway's queries](830-several-actors-for-queries.md), [its sockets](831-sockets-on-several-loops.md), [what lateness made it do](832-what-late-hosts-and-late-writes-made-a-gateway-do.md), [the client's watches](851-watch-threads-on-demand.md), [the bench](850-a-bench-that-keeps-up.md), [all at the full load](880-the-parallel-stages-at-the-full-load.md) |
| Sharing out machines | [Working hosts](840-one-working-host-for-each-core.md), [the planner's thread](841-the-planner-has-its-own-thread.md), [one role each](842-one-role-for-each-large-machine.md), [the question for 45 machines](960-the-question-for-45-machines.md), [where their time goes](961-where-the-time-goes-on-45-machines.md), [a starved gateway](990-a-starved-gateway.md), [the questions before the release](1050-the-questions-for-the-release.md), [their answers](1051-the-release-on-many-machines.md) |
| Local staleness | [The design](800-local-staleness.md), [naming writes](852-naming-without-adding-load.md), [checking it](870-checking-local-staleness.md) |
| Roads | [Ranking](860-ranking-by-road.md), [bringing maps to nodes](861-bringing-maps-to-nodes.md), [standing queries](930-standing-queries-by-road.md), [judging answers](931-judging-answers-by-road.md), [tuning](1020-tuning-queries-by-road.md) |
| Further questions | [Ages](940-ages-by-alarms.md), [an object as the centre](941-an-object-as-the-centre.md), [watches and fences at a place](942-listing-watches-and-fences-at-a-place.md), [a silent fleet](1011-a-silent-fleet.md) |
| Bytes | [Reports](421-compact-reports.md), [feeds](402-feeds-in-columns.md), [results](412-packed-results.md) |
| Hard traffic | [The bench's limit](430-the-benchs-own-limit.md), [rare filters](431-scouts-and-sleepers.md), [tags that turn](432-when-a-tag-turns.md), [labels](433-labels-in-pages.md), [dear queries](434-which-queries-are-dear.md), [grids](435-grids-that-nobody-needs.md), [cold starts](463-what-a-cold-start-costs.md), [why hard loads stalled](510-why-hard-loads-stalled.md), [a scout for all tags](511-a-scout-for-all-tags.md), [piles](512-piles.md), [storms](513-storms-again.md), [a queue for wide plans](1010-a-queue-for-wide-plans.md), [a survey](610-hard-loads-surveyed.md), [what they make a host do](900-what-hard-loads-make-a-host-do.md), [busy hosts](611-hosts-that-are-all-busy.md), [how far to look](612-how-far-to-look.md), [marks that expire together](631-marks-that-expire-together.md) |
| Fences | [In the ledger](441-fences-in-the-ledger.md), [reading events](450-reading-events-at-the-gateway.md), [the order of reports](451-each-objects-reports-in-order.md), [refusals and backups](452-fences-in-refusals-and-backups.md), [bursts of events](720-a-burst-costs-only-its-own-events.md), [at the full load](641-fences-at-the-full-load.md) |
| Fields | [In rows and tables](530-fields-in-rows-and-tables.md), [ranges in the index](531-ranges-in-the-index.md), [at the full load](632-fields-at-the-full-load.md) |
| Spaces | [Hidden prefixes](540-spaces-as-hidden-prefixes.md), [limits](541-limits-of-a-space.md), [cost and checks](542-what-spaces-cost.md), [at the full load](642-spaces-at-the-full-load.md) |
| Deployment | [The launcher](460-a-launcher-that-asks-the-jvm.md), [stopping many nodes](461-stopping-many-at-once.md), [levels](550-levels-and-rolling-upgrades.md), [migrating from below level 6](700-migrating-from-level-5.md), [a clean stop](710-a-clean-stop.md), [old backups](725-backups-that-do-not-tell-their-past.md), [a rolling restart](552-a-rolling-restart-under-load.md) |
| The plan for format 5. Where entries from 530 on differ, they hold. | [Measurements and budget](360-layouts-compared.md), [requests and batches](361-requests-batches-and-handles.md), [tables, spaces and fences](362-tables-fences-and-events.md), [feeds and results](363-feeds-and-results.md), [levels and the order of work](364-levels-traps-and-plan.md), [closing it](630-closing-format-5.md) |
| Freshness | [Without clocks](02-freshness-without-clocks.md), [time in sockets](120-time-in-sockets.md), [tickets for failed writes](bugs/bug-late-3-unheard-refusals.md), [checking every failed write](390-every-refused-write-is-checked.md), [one owner for each limit](711-one-owner-for-each-limit.md), pongs that wait for [sources](410-pongs-wait-for-sources.md) and [retries](462-pongs-wait-for-retries.md), [stamps](327-stamps.md), [sources](330-sources-with-watermarks.md) |
| Consensus and members | [A Raft of our own](110-a-raft-of-our-own.md), [quick elections](111-electing-in-100-ms.md), [a voter's states](336-four-states-of-a-voter.md), [founding](335-founding-on-the-operators-word.md), [a lone cluster stays alone](735-a-lone-cluster-stays-alone.md), [absent machines and zones](310-absent-machines-and-zones.md), [roles and health](263-roles-health-and-links.md), [readiness](311-readiness.md) |
| The index | [Incremental upkeep](20-incremental-upkeep.md), [grids for selections](200-grids-for-selections.md), [flat arrays](201-flat-arrays-in-the-index.md), [polygons](202-polygons-of-any-shape.md), [speed classes](203-speed-classes-again.md), [beside its floor](902-the-index-beside-its-floor.md) |
| Regions and queries | [Twins](220-twins-and-one-reconciler.md), [bounded feeds](221-feeds-bounded-in-bytes.md), [a late host](212-one-test-for-a-late-host.md), [how far to reach](213-how-far-to-reach.md), [feeds from the own zone](261-feeds-from-the-own-zone.md), [many queries at one snapshot](561-many-queries-at-one-snapshot.md), [restarts in an overload](910-restarts-that-fed-an-overload.md), [late hosts and readers](911-what-a-late-host-or-reader-costs-a-gateway.md), [the budgets of watches](912-why-watches-still-miss-their-budgets.md) |
| Threads and the port | [Rounds](241-rounds-on-a-fixed-beat.md), [one thread for a round](242-one-thread-for-a-round.md), [any node behind a balancer](122-any-node-behind-a-balancer.md), [who pays for buffers](253-who-pays-for-buffers.md), [where the wait goes](500-where-the-wait-goes.md), [pauses and the heap](501-pauses-and-the-heap.md), [the cores of a round](600-the-cores-of-a-round.md), [pauses at one moment](601-pauses-at-the-same-moment.md), [rounds that follow the load](980-rounds-that-follow-the-load.md), [cold code and withheld cores](981-cold-code-and-withheld-cores.md) |
| Clients | [Names and addresses](340-a-name-stands-for-its-addresses.md), [one cluster](341-a-client-keeps-to-one-cluster.md), [attempts](342-what-a-client-knows-of-its-attempts.md), [`ingest`](331-ingest-without-reading-ahead.md) and [topics that grow](730-ingest-stops-when-a-topic-grows.md), [how it notices](740-ingest-asks-all-brokers-and-checks-all-keys.md), [what it reads first](820-ingest-reads-all-keys-until-the-word.md), [the client's files](731-the-clients-files-depend-one-way.md) |
| Testing | [The simulation](06-simulation.md), [with costs](156-a-simulation-with-costs.md), [the cost of a seed](374-sweeps-after-the-protocol-changes.md), [the bench's oracle](70-bench-oracle.md), [recorded histories](80-recorded-histories.md), [CI](345-ci-side-by-side.md), [checking events](640-one-check-of-events.md), [a second reading](650-a-second-reading-of-changed-tests.md), [no test hangs on a seed](705-no-test-hangs-on-a-seed.md), [rolling from the real release](706-rolling-from-the-real-release.md), [a module for each stage](760-a-module-for-each-stage.md) |
| The way of writes | [When a seal is of use](920-when-a-seal-is-of-use.md), [why the client refused](921-why-the-client-refused.md), [what a report pays](922-what-a-report-pays.md) |
| The manual | [Known issues that a user can act on](748-known-issues-for-users.md), [the release as a newcomer meets it](1080-the-release-as-a-newcomer-meets-it.md) |
| Rolls and stalls | [The roll as a fleet sees it, and tests on a machine that stalls](1070-the-roll-and-stalled-machines.md), [thirty minutes](1071-thirty-minutes.md) |
| Checks of 0.6.0 | [The full load](350-what-the-fixes-of-0-6-0-cost.md), [a burst](375-stale-after-a-burst.md), [members](370-trying-places-and-founding.md), [data and clocks](371-independent-test-of-data-and-clocks.md), [refusals and clients](372-freshness-and-clients-tried.md), [Kafka](373-an-independent-try-of-sources.md), [seeds](374-sweeps-after-the-protocol-changes.md), [earlier bugs](376-earlier-bugs-tried-again.md), [histories](378-histories-after-the-last-fixes.md) |
| Checks of flow control and fences | [The full load](464-the-full-load-with-flow-control.md), [late answers](470-are-late-answers-exact.md), [histories under caps](472-histories-under-caps.md), [fences](474-fences-under-faults.md), [seeds](475-fresh-seeds-after-flow-control.md), [upgrades and stops](476-a-check-of-upgrades-and-stops.md) |
| Checks of later features and failover | [Spaces, fields, batches and recovery](570-new-features-together.md), [histories](573-histories-after-quicker-failover.md) |
| The last check of 0.6.0 | [Figures](680-where-0-6-0-stands.md), [histories](670-the-last-check-of-histories.md), [earlier bugs](673-the-published-scripts-on-0-6-0.md), [seeds](675-the-last-sweeps-of-0.6.0.md), [rules without a test](676-three-rules-without-a-test.md), [old data and programs](677-a-last-check-of-the-release.md) |
| The last check of 0.7.0 | [Figures](681-what-the-fixes-of-0.7.0-cost.md), [histories, seeds and earlier bugs](682-the-last-check-of-0.7.0.md) |
| The recorded check of 0.8.0 | [Histories and seeds](750-the-recorded-check-of-0.8.0.md), [the checkers](751-a-second-reading-of-the-checkers-of-0.8.0.md), [after the parallel stages](890-the-recorded-check-after-the-parallel-stages.md), [its three flags](950-three-flags-and-a-narrower-excuse.md), [the further questions](951-the-recorded-check-of-the-further-questions.md), [a reading of the quicker paths](955-a-reading-of-the-quicker-paths.md), [the last records and scripts](1030-the-last-recorded-check-of-0.8.0.md), [the last seeds](1040-the-last-seeds-of-0.8.0.md) |
| Where the time goes | [Five nodes](970-where-the-time-goes-on-five-nodes.md), [two regressions](971-two-regressions-at-the-full-load.md), [the ordinary load's wait and cores](1000-the-ordinary-loads-wait-and-cores.md), [full links](1001-why-full-links-do-not-recover.md) |
| The last check of 0.8.0 | [Figures](756-what-the-fixes-of-0.8.0-cost.md), [every target](1060-where-0.8.0-stands.md) |
| Designs of 0.9.0 | [One history of maps](1110-one-history-of-maps.md), [a restore needs proofs](1120-a-restore-needs-proofs.md), [work whose size a caller chooses](1130-work-whose-size-a-caller-chooses.md), [closing connections](1140-one-class-closes-connections.md), [one rule for a client's results](1150-one-rule-for-a-clients-results.md) and [its two gaps](1155-two-gaps-that-stay-in-the-clients.md), [what a map means](1160-who-decides-what-a-map-means.md), [a centre's freshness](1170-a-centre-counts-in-its-results-freshness.md), [an old forwarder's place](1250-whose-is-an-old-forwarders-place.md), [a mark in doubt](1260-a-mark-in-doubt.md), [tests that hung on an order of events](1280-tests-that-hung-on-an-order-of-events.md) |
| The speed of 0.9.0 | [Four changes for a shortage](1180-four-changes-for-a-shortage.md), [what the first fixes cost](1181-what-the-fixes-of-0.9.0-cost.md), [mirrors for scarce tags](1182-mirrors-for-scarce-tags.md), [fewer threads](1190-threads-on-five-machines.md), [opening and closing a mirror](1200-one-balance-opens-and-closes-a-mirror.md), [a member's row](1210-what-a-members-row-carries.md), [one-shot queries that widen](1211-one-shot-queries-that-widen.md), [the rest of a mix](1212-what-the-other-queries-of-a-mix-cost.md), [a mirror of a district](1220-a-mirror-of-a-district.md), [rehearsing a shortage](1221-rehearsing-a-shortage.md), [recompiling](1230-the-storm-of-recompiling.md), [a cold start](1231-the-compilers-at-a-cold-start.md), [an overload that ends](1240-an-overload-that-ends-with-its-cause.md), [work that lateness makes](1241-work-that-lateness-makes.md), [200 machines](1290-the-question-for-200-machines.md), [threads for lasting work](1350-threads-for-lasting-work.md) |
| Recovering, and telling the truth, in 0.9.0 | [Replay on all cores](1300-replay-on-all-cores.md), [a slow node takes itself out](1310-a-slow-node-takes-itself-out.md), [what stays open about slow nodes](1311-what-stays-open-about-slow-nodes.md), [one list of problems](1320-one-list-of-problems.md), [safe defaults](1321-safe-defaults-for-warnings.md) |
| Callers in 0.9.0 | [Turns](1330-turns-for-callers.md), [no write overtakes a mark](1340-no-write-overtakes-a-mark.md), [parking in `ingest`, which lost](1341-ingest-parks-records-without-room.md), [what stays open](1342-what-stays-open-in-the-clients-and-ingest.md) |

Entries below 100 date from a design in which each shard had a primary, and Raft came from a library.
