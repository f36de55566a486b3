"""Chooses the connection for each id of a query, and opens the better ones that are missing."""

import random
import urllib.request
from array import array
from collections import Counter
from collections.abc import Callable, Iterable
from urllib.parse import urlsplit

import httpx

from .endpoint import Endpoint
from .handshake import Target
from .placement import Assignment, Member, Operand
from .query import Expression
from .settings import NativeSettings

# As in the readers, so that all callers agree on the member that replaces the replicas.
_FALLBACK_COUNT = 3
_ASSUMED_LAYOUT = -1  # A small segment, which is placed by range if any local one is.
_MAX_ENTRY_COUNT = 500_000
_NUMBERS_PER_ENTRY = 40  # The ratio of their sizes.

Operands = tuple[tuple[Operand, int], ...]
"""Each with the number of segments that share it."""


class Route(dict[int, Endpoint | None]):
    """Maps `id >> shift` to a usable endpoint, or to None if there is none."""

    def __init__(self, router: "Router", operands: Operands) -> None:
        self.shift = min((operand.shift for operand, _ in operands), default=32)
        self._router = router
        self._operands = operands
        self._endpoints_by_slots: dict[tuple[int, ...], Endpoint | None] = {}
        self.endpoint_numbers: dict[Endpoint | None, int] = {}
        """From 1, in the order of insertion."""
        self._number_table = array("H")

    def get_number_table(self) -> "array[int]":
        """Return this mapping as an array of `endpoint_numbers`, with 0 for keys not yet added."""
        if not self._number_table:
            self._number_table = array("H", bytes(2 << (32 - self.shift)))
            self._router.count_entries(len(self._number_table) // _NUMBERS_PER_ENTRY)
        return self._number_table

    def add_numbers(self, keys: Iterable[int]) -> None:
        numbers = self.endpoint_numbers
        for key in keys:
            self._number_table[key] = numbers.setdefault(self[key], len(numbers) + 1)

    def __missing__(self, key: int) -> Endpoint | None:
        slots = self._router.find_slots(self._operands, key << self.shift)
        if slots not in self._endpoints_by_slots:
            self._endpoints_by_slots[slots] = self._router.select_endpoint(self._operands, slots)
        endpoint = self[key] = self._endpoints_by_slots[slots]
        return endpoint


class Router:
    def __init__(
        self, settings: NativeSettings, create_endpoint: Callable[[Target], Endpoint]
    ) -> None:
        self.assignment: Assignment | None = None
        self._layouts: dict[str, int] = {}
        self._settings = settings
        self._create_endpoint = create_endpoint
        self._seeds: dict[str, Endpoint | None] = {}
        self._endpoints: dict[Member, Endpoint] = {}
        """Of the members that some check has needed."""
        self._uses_tls = False
        self._priorities: list[float] = []
        """By member index, lowest first. One order for all partitions gives a batch few parts."""
        self._priority_seed = random.SystemRandom().random()
        self._routes: dict[Operands, Route] = {}
        self._entry_count = 0
        self._generation = 0

    def list_endpoints(self) -> list[Endpoint]:
        return [*filter(None, self._seeds.values()), *self._endpoints.values()]

    def connect_seed(self) -> None:
        if url := self._settings.seed_url:
            if url not in self._seeds:
                target = _create_seed_target(url)
                self._seeds[url] = target and self._create_endpoint(target)
            if seed := self._seeds[url]:
                self._uses_tls = seed.target.uses_tls
                seed.connect_if_due()

    def reconnect_members(self) -> None:
        for endpoint in list(self._endpoints.values()):
            endpoint.connect_if_due()

    def install_assignment(self, assignment: Assignment) -> None:
        previous, self.assignment = self.assignment, assignment
        self._generation += 1
        if previous and previous.topology is assignment.topology:
            return
        members = assignment.topology.members
        self._priorities = [
            (member.zone != self._settings.zone)
            + random.Random(f"{self._priority_seed} {member.id}").random()
            for member in members
        ]
        self.clear_routes()
        for member in self._endpoints.keys() - members:
            self._endpoints.pop(member).close()

    def clear_routes(self) -> None:
        self._routes = {}
        self._entry_count = 0
        self._generation += 1

    def record_layouts(self, expression: Expression, layouts: tuple[int, ...]) -> None:
        if layouts != expression.layouts:
            self._layouts.update(zip(expression.names, layouts, strict=True))
            expression.layouts, expression.route = layouts, None

    def get_route(self, expression: Expression) -> Route:
        if expression.route is None or expression.route_generation != self._generation:
            operands = self._locate_segments(expression.names)
            if operands not in self._routes:
                self._routes[operands] = Route(self, operands)
            expression.route, expression.route_generation = self._routes[operands], self._generation
        return expression.route

    def _locate_segments(self, names: Iterable[str]) -> Operands:
        """Omit the segments that every member holds."""
        if (assignment := self.assignment) is None:
            return ()
        counts = Counter(
            assignment.locate_segment(name, self._layouts.get(name, _ASSUMED_LAYOUT))
            for name in names
        )
        member_count = len(assignment.topology.members)
        return tuple(item for item in counts.items() if item[0].replica_count < member_count)

    def count_entries(self, count: int) -> None:
        """Bound the memory of all routes."""
        self._entry_count += count
        if self._entry_count > _MAX_ENTRY_COUNT:
            self.clear_routes()

    def find_slots(self, operands: Operands, id: int) -> tuple[int, ...]:
        self.count_entries(1)
        if (assignment := self.assignment) is None:
            return ()
        return tuple(assignment.topology.find_slot(operand, id) for operand, _ in operands)

    def select_endpoint(self, operands: Operands, slots: tuple[int, ...]) -> Endpoint | None:
        needs_connection = True
        for member in self._rank_members(operands, slots):
            if needs_connection and member not in self._endpoints:
                self._connect_member(member)
            if endpoint := self._endpoints.get(member):
                if endpoint.is_usable and not endpoint.avoidance_end_time:
                    return endpoint
                needs_connection &= not endpoint.is_starting
        usable = (endpoint for endpoint in self.list_endpoints() if endpoint.is_usable)
        return min(usable, key=lambda endpoint: endpoint.avoidance_end_time, default=None)

    def _rank_members(self, operands: Operands, slots: tuple[int, ...]) -> list[Member]:
        """Return the replicas, those of the most segments first, and then a few fallbacks."""
        if self.assignment is None:
            return []
        topology, priorities = self.assignment.topology, self._priorities
        if not operands:
            indexes = sorted(range(len(priorities)), key=priorities.__getitem__)
            return [topology.members[index] for index in indexes[: 1 + _FALLBACK_COUNT]]
        segment_counts: dict[int, int] = {}
        fallbacks: list[int] = []
        for (operand, segment_count), slot in zip(operands, slots, strict=True):
            choices = topology.list_choices(slot, operand.replica_count + _FALLBACK_COUNT)
            fallbacks = fallbacks or choices[operand.replica_count :]
            for index in choices[: operand.replica_count]:
                segment_counts[index] = segment_counts.get(index, 0) + segment_count
        indexes = sorted(
            segment_counts, key=lambda index: (-segment_counts[index], priorities[index])
        )
        return [topology.members[index] for index in indexes + fallbacks]

    def _connect_member(self, member: Member) -> None:
        host, _, port = member.address.rpartition(":")
        target = Target(host.strip("[]"), int(port), self._uses_tls, member.incarnation)
        self._endpoints[member] = self._create_endpoint(target)
        self._endpoints[member].connect_if_due()


def _create_seed_target(text: str) -> Target | None:
    """Return None if the environment sends the URL's requests through a proxy."""
    url = httpx.URL(text + "/readyz")
    proxies = urllib.request.getproxies().keys() & {url.scheme, "all"}
    if proxies and not urllib.request.proxy_bypass(urlsplit(text).netloc):
        return None
    uses_tls = url.scheme == "https"
    request = b"GET %b HTTP/1.1\r\nHost: %b\r\nConnection: Upgrade\r\nUpgrade: roost\r\n\r\n"
    port = url.port or (443 if uses_tls else 80)
    return Target(url.raw_host.decode(), port, uses_tls, 0, request % (url.raw_path, url.netloc))
