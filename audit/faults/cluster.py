"""The three mirrors of one stripe. The peers and the other mirrors reach each through a proxy."""

import json
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from audit.faults.fleet import await_condition
from audit.faults.link import Link
from audit.faults.server import Server, copy_disk
from audit.record import Fields
from audit.workload import run_command


def url_at(ports: Iterable[int]) -> str:
    return "tcp://" + "+".join(f"127.0.0.1:{port}" for port in ports)


def url_through(links: list[Link]) -> str:
    return url_at(link.ports[0] for link in links)


class Cluster:
    def __init__(self, formatted: Path, round_trip: float, stack: ExitStack, *, proxied: bool = True) -> None:
        """With no proxies it can be neither cut nor moved, but a busy interpreter does not silence it."""
        disks = [formatted.with_name(f"mirror-{index}.disk") for index in range(3)]
        copy_disk(formatted, disks[0])
        self.mirrors = [stack.enter_context(closing(Server(disk))) for disk in disks]
        ports = [each.port for each in self.mirrors]
        self.links = [stack.enter_context(closing(Link([port], round_trip))) for port in ports if proxied]
        self.url = url_through(self.links) if proxied else url_at(ports)
        self._round_trip = round_trip
        for index, mirror in enumerate(self.mirrors):
            mirror.options = ("--mirror", index, "--cluster", self.url)
            mirror.launch()
        self.await_health()

    def await_health(self, url: str = "") -> int:
        """Waits as the manual tells an operator to, before the next mirror is touched. Gives the leader."""
        shown: list[Fields] = []

        def is_healthy() -> bool:
            report = run_command("status", "--json", "--sample", 0, url or self.url).stdout
            shown[:] = json.loads(report)["mirrors"] if report else []
            roles = sorted(each["role"] for each in shown if not each["note"])
            return roles == ["follower", "follower", "leader"]

        try:
            await_condition(is_healthy, "three mirrors in service")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {shown}") from None
        return next(int(each["mirror"]) for each in shown if each["role"] == "leader")

    @contextmanager
    def moved(self, mirror: Server, *, with_file: bool) -> Iterator[None]:
        """It runs at an address that the others and the clients are not given, and then returns with no file.

        If it leaves its file behind, the old process runs on until it is shut out.
        """
        index, disk = self.mirrors.index(mirror), mirror.disk.with_stem("mirror-moved")
        with closing(Server(disk)) as heir, closing(Link([heir.port], self._round_trip)) as link:
            url = url_through([link if each is self.links[index] else each for each in self.links])
            heir.options = ("--mirror", index, "--cluster", url, *["--moved"] * with_file)
            if with_file:
                mirror.stop()
                copy_disk(mirror.disk, disk)
            heir.launch()
            yield
            self.await_health(url)
            mirror.stop()
        for file in [mirror.disk, *disk.parent.glob(f"{disk.name}*")]:
            file.unlink()
        mirror.launch()

    def back_up(self) -> None:
        for mirror in self.mirrors:
            mirror.stop()
            copy_disk(mirror.disk, self.backup_of(mirror))
            mirror.launch()
            self.await_health()

    @staticmethod
    def backup_of(mirror: Server) -> Path:
        return mirror.disk.with_suffix(".old")
