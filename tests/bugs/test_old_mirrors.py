"""Mirrors go by the same marks and restore numbers as a lone server."""
import signal

from files import copy, flip
from known import promised
from mirrors import Mirrors
from scene import eventually
from servers import Server


def assert_closed_until_a_restore(scene, mirrors, highest):
    def outcome():
        status, said = scene.attempt("cat", mirrors.url, "c")
        return (status == 0 or "fablock restore" in said) and [status]

    promised(eventually(outcome) != [0], "the old files are served")
    scene.restore_with_loss("--above", highest, mirrors.url)
    epoch, dirty = scene.grant(mirrors.url, "c")
    assert epoch > highest and dirty


def test_two_old_mirror_files_lose_rows(scene):
    mirrors = Mirrors(scene).init().start().settle()
    scene.grant(mirrors.url, "c")
    mirrors.stop()
    for number in 0, 1:
        copy(mirrors.files[number], scene.folder / f"old{number}")
    mirrors.start().settle().stop(2)
    highest = scene.grant(mirrors.url, "c")[0]
    mirrors.stop(0, 1)
    for number in 0, 1:
        copy(scene.folder / f"old{number}", mirrors.files[number])
    assert_closed_until_a_restore(scene, mirrors.start(), highest)


def test_mirror_ignores_lone_mark(scene):
    mirrors = Mirrors(scene)
    lone = Server(scene, scene.region(name=mirrors.files[0].name, size="64M"))
    for copied in True, False:
        highest = scene.grant(lone.start().url, "c")[0]
        lone.process.end(signal.SIGTERM)
        if copied:
            copy(lone.path, scene.folder / "old")
    copy(scene.folder / "old", lone.path)
    assert_closed_until_a_restore(scene, mirrors.start(), highest)


def test_old_client_closes_restored_stripe(scene):
    mirrors = Mirrors(scene).init().start().settle()
    scene.fablock("backup", mirrors.url, scene.folder / "backup")

    def go_back(above):
        mirrors.stop()
        for file in mirrors.files:
            file.unlink()
        copy(scene.folder / "backup", mirrors.files[0])
        scene.fablock("restore", "--above", above, mirrors.files[0])
        mirrors.start().settle()

    go_back(0)
    client = scene.python("""
        column = fablock.Table(sys.argv[1]).column("c")
        print(max(column.append(b"row").epoch for _ in range(20)))
        sys.stdin.readline()
        try:
            column.append(b"late", timeout=30)
        except fablock.Error:
            print("refused")
    """, mirrors.url)
    highest = int(client.hear())
    client.pause()
    go_back(highest)
    client.resume()
    client.say()
    client.expect("refused")
    status, said = scene.attempt("append", mirrors.url, "c", stdin="new")
    promised(status == 0, said)


def test_flipped_label_bit_keeps_mirror_down(scene):
    mirrors = Mirrors(scene).init().start().settle()
    for offset in 0, 17:  # In the magic, and in the version.
        mirrors.stop(2)
        flip(mirrors.files[2], offset, 3)
        mirrors.start(2)
        eventually(lambda: "serving" in mirrors.said(2) or mirrors.processes[2].poll() is not None)
        promised(mirrors.processes[2].poll() is None, mirrors.said(2))
        mirrors.settle()
