"""`fablock key`, and what servers make of its file."""
import os
import pathlib
import subprocess

import pytest

from harness import EX_CANTCREAT, EX_NOINPUT, EX_USAGE, PATIENCE, eventually, fablock

EX_NOPERM = 77


@pytest.fixture
def secret(tmp_path: pathlib.Path) -> pathlib.Path:
    path = tmp_path / "secret"
    path.touch(0o640)
    path.write_text("a plain secret of an earlier release\n")
    return path


def hand_out(secret: pathlib.Path, name: str, to: pathlib.Path) -> pathlib.Path:
    draft = to.with_suffix(".draft")
    draft.write_bytes(fablock("key", "show", secret, name).stdout)
    return draft.rename(to)


def test_keys_are_added_chosen_and_removed_and_the_file_keeps_its_mode(secret):
    mode = secret.stat().st_mode
    fablock("key", "add", secret, "reports", "--read-only")
    fablock("key", "add", secret, "next")
    assert fablock("key", "list", secret).stdout == b"original\twrite\tin use\nreports\tread\nnext\twrite\n"
    fablock("key", "use", secret, "next")
    fablock("key", "remove", secret, "original")
    assert fablock("key", "list", secret).stdout == b"next\twrite\tin use\nreports\tread\n"
    assert secret.stat().st_mode == mode and os.listdir(secret.parent) == ["secret"]
    assert b"made the key file" in fablock("key", "add", secret.parent / "new", "first").stdout
    assert fablock("key", "add", secret.parent / "new", "second").stdout == b""
    assert (secret.parent / "new").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("words, status, cause", [
    ("add original", EX_CANTCREAT, "already"),
    ("add a/b", EX_USAGE, "letters, digits"),
    ("add", EX_USAGE, "needs a NAME"),
    ("list reports", EX_USAGE, "takes no NAME"),
    ("remove absent", EX_NOINPUT, "no key named absent"),
    ("remove original", EX_USAGE, "is in use"),
    ("use reports", EX_USAGE, "read-only"),
    ("show reports --read-only", EX_USAGE, "only for `key add`"),
])
def test_a_wrong_change_is_refused_by_name_and_changes_nothing(secret, words, status, cause):
    fablock("key", "add", secret, "reports", "--read-only")
    before = secret.read_bytes()
    action, *rest = words.split()
    assert cause in fablock("key", action, secret, *rest, status=status).stderr.decode()
    assert secret.read_bytes() == before


@pytest.mark.parametrize("lines, cause", [
    ("", "1 to 256 keys"),
    ("one write 12", "line 2 of"),
    (f"one admin {'0' * 64}", "line 2 of"),
    (f"one read {'0' * 63}g", "line 2 of"),
    (f"one read {'0' * 64}\none write {'1' * 64}", "two keys named one"),
])
def test_a_malformed_file_is_refused_with_its_line(secret, lines, cause):
    secret.write_text(f"# fablock keys\n{lines}\n")
    assert cause in fablock("key", "list", secret, status=EX_USAGE).stderr.decode()


def test_a_read_only_key_reads_and_changes_nothing_whatever_its_own_file_says(regions, secret, tmp_path):
    region = regions()
    region.serve("--secret-file", secret)
    fablock("key", "add", secret, "reports", "--read-only")
    reader = hand_out(secret, "reports", tmp_path / "reader")
    reader.write_text(reader.read_text().replace(" read ", " write "))
    fablock("append", "--secret-file", secret, region, "orders", stdin=b"row\n")
    for command, *rest in ["append", "orders"], ["rm", "orders"], ["restore"]:
        said = fablock(command, "--secret-file", reader, region, *rest, stdin=b"other\n", status=None)
        assert said.returncode != 0 and b"read-only" in said.stderr, said.stderr
    holder = region.start("run", "--secret-file", secret, region, "job", "--", "sh", "-c", "echo; exec cat")
    holder.stdout.readline()
    seat = next(peer["seat"] for peer in region.status("--secret-file", reader)["peers"]
                if peer["pid"] == holder.pid)
    assert b"read-only" in fablock("revoke", "--secret-file", reader, region, seat, status=EX_NOPERM).stderr
    assert fablock("cat", "--secret-file", reader, region, "orders").stdout == b"row\n"
    holder.stdin.close()
    assert holder.wait(PATIENCE) == 0


def test_mirrors_change_their_key_with_no_failed_call_and_shut_the_old_one_out(regions, secret, tmp_path):
    region = regions(options=("--mirrors", 3, "--stripes", 1))
    region.name = "tcp://" + "+".join(region.reserve_address() for _ in range(3))
    for mirror in range(3):
        region.start("serve", region.path + (f".{mirror}" if mirror else ""), "--mirror", mirror, "--cluster",
                     region, "--memory", "--threads", 1, "--secret-file", secret, stderr=subprocess.DEVNULL)
    moved, left = tmp_path / "moved", tmp_path / "left"
    holders = {}
    for file in moved, left:
        file.write_text(secret.read_text())
        holders[file] = region.start("run", "--lease", 120, "--secret-file", file, region, file.name, "--",
                                     "sh", "-c", "echo; exec cat")
        assert holders[file].stdout.readline()

    fablock("key", "add", secret, "next")
    fablock("key", "use", secret, "next")
    hand_out(secret, "next", moved)
    fablock("key", "remove", secret, "original")
    rows = []

    def appends_until_the_other_is_out() -> bool:
        rows.append(b"%d\n" % len(rows))
        fablock("append", "--secret-file", moved, region, "orders", stdin=rows[-1])
        return holders[left].poll() is not None

    eventually(appends_until_the_other_is_out)
    assert holders[left].returncode != 0
    assert b"different secrets" in fablock("ls", "--secret-file", left, region, status=EX_NOPERM).stderr
    assert fablock("cat", "--secret-file", moved, region, "orders").stdout == b"".join(rows)
    holders[moved].stdin.close()
    assert holders[moved].wait(PATIENCE) == 0
