"""Every region that a released version wrote opens whole. regions/make says what is in them."""
import pathlib
import tarfile

import pytest

from harness import Region, fablock

ARCHIVES = sorted((pathlib.Path(__file__).parent / "regions").glob("*.tar.gz"))


class OldRegion(Region):
    def __init__(self, path, served, stripes):
        self.path = self.name = str(path)
        self.started = []
        self.ports = []
        if served:
            self.name = "tcp://" + ",".join(self.serve_stripe(stripe) for stripe in range(stripes))

    def serve_stripe(self, stripe):
        self.serve("--stripe", stripe)
        return self.name.removeprefix("tcp://")


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name)
def old(request, served, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # Clients remember earlier copies' ports.
    with tarfile.open(request.param) as archive:
        (tmp_path / "region").write_bytes(archive.extractfile("region").read())
    region = OldRegion(tmp_path / "region", served, 2 if "striped" in request.param.name else 1)
    yield region
    region.close()


def test_the_first_version_is_among_them():
    assert "v1.tar.gz" in [archive.name for archive in ARCHIVES]


def test_it_has_no_fault_and_the_same_domains(old):
    fablock("check", old)
    assert sorted(domain["name"] for domain in old.status("--all")["domains"]) == ["clean", "dirty", "owned"]
    assert old.domain("owned")["holder"]["host"] == "old"


def test_its_rows_are_there(old):
    for name, rows in {"clean": b"first\nsecond\n", "dirty": b"kept\n", "owned": b"before\n"}.items():
        assert fablock("cat", old, name).stdout == rows


def test_its_epochs_go_on_rising_and_its_dirty_notices_stand(old):
    for name, dirty in {"clean": False, "dirty": True, "owned": True}.items():
        before = old.domain(name)["epoch"]
        epoch, told = old.grant(name)
        assert epoch > before > 0
        assert told == dirty


def test_it_takes_new_domains_and_rows(old):
    fablock("append", old, "deleted", stdin=b"new\n")
    assert fablock("cat", old, "deleted").stdout == b"new\n"


def test_its_dead_peer_can_be_revoked_before_any_other_has_joined(old):
    assert b"revoked" in fablock("revoke", "--grace", 0, "--of-host", "old", old).stdout
    assert old.dirty("owned")
