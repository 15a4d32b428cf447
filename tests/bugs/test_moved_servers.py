"""A client knows a server that went back with its whole machine, at any address and after many starts."""
import signal

import pytest

from files import copy
from known import known_bug, promised
from machines import Machine
from scene import eventually
from servers import Server, reserve_port
from test_remembering_clients import SHAPE, Lone, SpreadMirrors, append, expect_stopped, stranger


def gone_back(scene):
    lone = Lone(scene, "--no-steward")
    append(scene, lone.url, "kept")
    lone.while_stopped(lone.snapshot)
    append(scene, lone.url, "lost")
    lone.while_stopped(lone.go_back)
    return lone


def respelt(url):
    return url.replace("127.0.0.1", "localhost")


def expect_refused(scene, url):
    status, said = scene.attempt("append", url, "events", stdin="late\n")
    promised(status != 0, "the old server was used")
    assert "at another address" in said and "fablock restore" in said, said


@pytest.mark.parametrize("new", ["port", "spelling"])
def test_rollback_at_new_address_passes_client(scene, new):
    lone = gone_back(scene)
    if new == "port":
        lone.server.process.end(signal.SIGTERM)
    url = Server(scene, lone.path).start(**lone.own).url if new == "port" else respelt(lone.url)
    for _ in range(2):
        expect_refused(scene, url)
    assert scene.fablock("cat", url, "events", **stranger(scene)) == "kept\n", "it may have a clone"
    scene.fablock("restore", url)
    append(scene, url)


def test_mirrors_that_go_back_are_known_under_other_names(scene):
    mirrors = SpreadMirrors(scene)
    for step in "snapshot", "go_back":
        append(scene, mirrors.url)
        mirrors.stop(0, 1, 2, sign=signal.SIGKILL)
        for machine in mirrors.machines:
            getattr(machine, step)()
        mirrors.start()
        newcomer = Machine(scene, f"client of {step}")
        eventually(lambda: scene.attempt("ls", mirrors.url, **newcomer.own)[0] == 0)
    expect_refused(scene, respelt(mirrors.url))


@pytest.mark.parametrize("tool", [["restore", "--accept-loss"], ["init", "--force", *SHAPE]],
                         ids=["restore", "format"])
def test_restored_clone_shuts_user_out_of_original(scene, tool):
    mirrors = SpreadMirrors(scene)
    append(scene, mirrors.url)
    mirrors.stop()
    original = mirrors.machines, mirrors.files, mirrors.addresses
    mirrors.machines = [Machine(scene, f"clone{number}") for number in range(3)]
    mirrors.files = [machine.folder / "region" for machine in mirrors.machines]
    mirrors.addresses = [[f"127.0.0.1:{reserve_port(scene)}" for _ in range(3)]]
    for file, clone in zip(original[1], mirrors.files):
        copy(file, clone)
    mirrors.start(options=["--moved"])
    eventually(lambda: scene.attempt("ls", mirrors.url, **stranger(scene))[0] == 0)
    eventually(lambda: scene.attempt(*tool, "--above", 2**32, mirrors.url)[0] == 0)
    mirrors.stop()
    mirrors.machines, mirrors.files, mirrors.addresses = original
    mirrors.start()

    def is_served():
        status, said = scene.attempt("ls", mirrors.url)
        promised("old disk" not in said, said)
        return status == 0

    eventually(is_served)


def test_a_client_that_knows_two_addresses_still_stops_the_stripe(scene):
    lone = Lone(scene)
    lone.while_stopped(lone.snapshot)
    for url in [lone.url, respelt(lone.url)] * 2:
        lone.while_stopped(lambda: None)
        append(scene, url)
    lone.while_stopped(lone.go_back)
    expect_stopped(scene, lone.url)


def test_rollback_and_many_restarts_pass_client(scene):
    lone = gone_back(scene)
    for _ in range(5):
        append(scene, lone.url, **stranger(scene))
    for _ in range(260):
        lone.server.process.end()
        lone.start()
    expect_stopped(scene, lone.url)


@known_bug
def test_machine_snapshot_loses_rows_silently(scene):
    outcome = scene.attempt("cat", gone_back(scene).url, "events", **stranger(scene))
    promised(outcome != (0, "kept\n"), "a client that had seen nothing is served without a confirmed row")
