"""Causes one fault after another in a cluster that has little of one resource to spare."""
import argparse
import collections
import dataclasses
import re
import sys
import time

import common
import harms
import testbed
from caps import Resource
from harms import Fault
from load import Load, Second
from testbed import Cluster

NEED_SECONDS = 6
CALM_SECONDS = 6
COUNTED = ["ledger_images_total", "ledger_pulled_batches_total", "replans_total", "host_failovers_total",
           "region_session_resets_total", "transport_dropped_messages_total"]


@dataclasses.dataclass
class Span:
    case: list
    began: float
    ended: float = 0
    over: float = 0
    whole_after: float | None = 0
    leaders: set[str] = dataclasses.field(default_factory=set)
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)


class Shortage:
    def __init__(self, cluster: Cluster, resource: Resource, use: float, after: float):
        self.cluster, self.resource, self.use, self.after = cluster, resource, use, after
        self.need = 0.0

    def cap(self, share_of_need: float) -> None:
        for node in self.cluster.nodes:
            self.resource.cap(node, share_of_need * self.need)

    def suffer(self, fault: Fault, after: float) -> Span:
        hit, witness = harms.victims(fault, self.cluster)
        before = {node: node.metrics() for node in self.cluster.gateways()}
        span = Span(harms.case_of(fault), time.time())
        if fault.kind in ("squeeze", "none"):
            self.cap(1 - fault.depth if fault.depth else 1 / self.use)
            time.sleep(fault.length)
            self.cap(1 / self.use)
        else:
            end = harms.cause(fault, self.cluster, hit, witness)
            time.sleep(fault.length)
            end()
        span.ended = time.time()
        with (self.cluster.folder / "problems.log").open("a") as log:
            while (passed := time.time() - span.ended) < after:
                status = witness.status()
                print(*span.case, f"{passed:.1f} s:", status and status["problems"], file=log)
                span.leaders |= {status["leader"]} if status else set()
                if not testbed.is_whole(status):
                    span.whole_after = None
                elif span.whole_after is None:
                    span.whole_after = passed
                time.sleep(0.5)
        span.over = time.time()
        for node, earlier in before.items():
            span.counts += node.metrics() - earlier
        print(*span.case, "MB:", ", ".join(sent(span.counts)), file=sys.stderr)
        print(*span.case, *(f"{name} {span.counts['starling_' + name]:.0f}" for name in COUNTED), file=sys.stderr)
        return span

    def run(self, faults: list[Fault], options: list[str]) -> bool:
        """Prints a row for each fault, and returns whether all answers were right."""
        seconds = NEED_SECONDS + CALM_SECONDS + sum(fault.length + self.after + 1 for fault in faults)
        parser = argparse.ArgumentParser(allow_abbrev=False)
        parser.add_argument("--warmup", type=int, default=60)
        known, others = parser.parse_known_args(options)
        load = Load(self.cluster, seconds, ["--warmup", str(known.warmup), *others])
        load.measuring.wait()
        self.need = self.resource.need(self.cluster.nodes, NEED_SECONDS)
        print(f"The busiest node needs {self.need / self.resource.per_unit:.3g} {self.resource.unit}.", flush=True)
        leaders = {(self.cluster.nodes[0].status() or {}).get("leader")}
        spans = [self.suffer(Fault("none", [], None, 0), CALM_SECONDS)]
        spans += [self.suffer(fault, self.after) for fault in faults if not load.measured.is_set()]
        self.cap(100)
        if not (figures := load.figures()):
            return False
        table = common.Table("Fault", "Depth", "Length s", "Applied meanwhile %", "Applied after %", "Fresh after s",
                             "City-seconds", "Whole after s", "New leaders")
        origin = figures["window"][0] / 1000 - known.warmup + 1  # The end of second 0

        def within(began: float, ended: float) -> list[Second]:
            return [second for second in load.seconds if began + 1 <= origin + second.number <= ended]

        for span in spans:
            trouble = [origin + second.number for second in within(span.began, span.over) if not is_fresh(second)]
            fresh = max([span.ended, *trouble])
            table.add(*span.case, percent(within(span.began, span.ended)), percent(within(span.ended, span.over)),
                      fresh - span.ended if fresh < span.over - 1 else None,
                      sum(second.stale for second in within(span.began - 1, span.over)), span.whole_after,
                      len(span.leaders - leaders))
            leaders = span.leaders
        print(table, f"{figures['wrong']} of {figures['checked']} answers were wrong.", sep="\n")
        return figures["wrong"] == 0


def sent(counts: collections.Counter[str]) -> list[str]:
    pattern = r'sent_bytes_total.kind="(\w+)",traffic="(\w+)"'
    found = ((re.search(pattern, series), count) for series, count in counts.most_common())
    return [f"{labels[2]} {labels[1]} {count / 1e6:.0f}" for labels, count in found if labels and count >= 1e6]


def is_fresh(second: Second) -> bool:
    return second.failed == 0 and second.stale <= 0.0001


def percent(seconds: list[Second]) -> float | str:
    due = sum(second.applied + second.failed for second in seconds)
    return 100 * sum(second.applied for second in seconds) / due if due else ""
