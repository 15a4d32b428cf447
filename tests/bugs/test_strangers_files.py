"""What another user leaves in a region's folder is neither followed, written to nor believed."""
import os
import pwd
import resource
import signal
import struct

import pytest

from files import find_all, overwrite, peek
from known import needs_root, promised
from mirrors import Mirrors
from scene import eventually, within
from servers import Server

STRANGER = 61201
SHAPE = "--peers", 4, "--domains", 8, "--size", "16M"
SMALL = dict(peers=4, domains=8, size="16M")


def as_user(user, group=None):
    return dict(user=user, group=user if group is None else group, extra_groups=[])


@pytest.fixture
def private(scene):
    """A file of root's that has nothing to do with the region."""
    path = scene.folder / "private"
    path.write_text("unchanged")
    return path


def leave(path, what, private):
    if what == "hard link":
        return os.link(private, path)
    os.symlink(private, path) if what == "link" else open(path, "x").close()
    os.lchown(path, STRANGER, STRANGER)


@needs_root
@pytest.mark.parametrize("what", ["file", "link"])
def test_init_adopts_other_users_file(scene, what):
    leave(scene.folder / "region", what, scene.folder / "target")
    status, said = scene.attempt("init", scene.folder / "region", *SHAPE)
    promised(status != 0 and f"user {STRANGER}" in said, "the region is where another user chose")
    assert not (scene.folder / "target").exists()


def test_init_follows_its_own_users_link(scene):
    os.symlink(scene.folder / "target", scene.folder / "region")
    assert scene.grant(scene.region(**SMALL), "c") == (1, False)
    assert (scene.folder / "target").stat().st_mode & 0o777 == 0o600


@needs_root
@pytest.mark.parametrize("what", ["file", "link", "hard link"])
def test_init_replaces_a_mark_that_was_left_for_it(scene, private, what):
    leave(scene.folder / "region.fablock-mark", what, private)
    assert scene.grant(scene.region(**SMALL), "c") == (1, False)
    promised(private.read_text() == "unchanged", "an unrelated file was written")


@needs_root
def test_mirror_fill_follows_link(scene, private):
    mirrors = Mirrors(scene).init()
    leave(f"{mirrors.files[2]}.blank", "link", private)
    leave(mirrors.files[2], "file", private)
    mirrors.start()
    eventually(lambda: "serving" in mirrors.said(2) or mirrors.processes[2].poll() is not None)
    promised(peek(private, 0, 64) == b"unchanged", "an unrelated file was overwritten")
    mirrors.settle()
    promised(mirrors.files[2].stat().st_uid == 0, "the rows went to another user's file")


@needs_root
@pytest.mark.parametrize("what", ["file", "link", "hard link"])
def test_restore_follows_taken_rows_link(scene, private, what):
    region = scene.region(**SMALL)
    scene.fablock("append", region, "events", stdin="first")
    table = peek(region, 2 << 20, int.from_bytes(peek(region, 40, 8), "little"))
    scene.fablock("append", region, "events", stdin="past the tail")
    overwrite(region, 2 << 20, table)
    rows = scene.folder / "region.taken-rows.jsonl"
    leave(rows, what, private)
    status, said = scene.attempt("restore", "--accept-loss", region)
    promised("base64" not in rows.read_text(), "the rows went where another user chose")
    assert status != 0 and "--save-to" in said
    scene.fablock("restore", "--accept-loss", region, "--save-to", scene.folder / "mine")
    assert "base64" in (scene.folder / "mine").read_text()


@needs_root
def test_stray_note_blocks_restore(scene):
    """A reader makes the note by restoring a copy of its own."""
    region, command = scene.region(**SMALL), scene.shared_build() / "bin/fablock"
    os.chmod(region, 0o644)
    scene.folder.chmod(0o1777)
    for arguments in ["backup", "--no-locks", region], ["restore", "--above", 2**47]:
        assert scene.start(command, *arguments, scene.folder / "copy", **as_user(STRANGER)).finish()[0] == 0
    scene.fablock("restore", region)
    promised(scene.grant(region, "c")[0] < 2**42, "a reader has used up half of the epochs")


@needs_root
def test_a_mark_that_a_member_of_the_files_group_made_is_believed(scene):
    region = scene.region(**SMALL)
    os.chown(region, 0, STRANGER + 1)
    os.chmod(region, 0o660)
    os.chown(region + ".fablock-mark", STRANGER, STRANGER + 1)
    assert scene.grant(region, "c") == (1, False)


@needs_root
def test_acl_mask_admits_group(scene):
    member = pwd.getpwnam("nobody")
    region, command = scene.region(**SMALL), scene.shared_build() / "bin/fablock"
    scene.fablock("append", region, "events", stdin="row")
    os.chown(region, 0, member.pw_gid)
    # The owner, one user who may read, the file's group, the mask, and all others.
    entries = (1, 6, -1), (2, 4, STRANGER), (4, 0, -1), (16, 6, -1), (32, 0, -1)
    try:
        os.setxattr(region, "system.posix_acl_access",
                    struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    except OSError:
        pytest.skip("needs a file system with access lists")

    def may(verb, name, *user):
        return scene.start(command, verb, name, "events", **as_user(*user)).finish(stdin=b"row")[0] == 0

    server = Server(scene, region).start()
    promised(not may("cat", server.url, member.pw_uid, member.pw_gid), "the server admits the group")
    assert may("cat", server.url, STRANGER) and not may("append", server.url, STRANGER)
    server.process.end(signal.SIGTERM)
    scene.fablock("init", "--force", region, *SHAPE)
    scene.fablock("append", region, "events", stdin="row")
    promised(not may("cat", region, member.pw_uid, member.pw_gid), "the new file admits the group")
    assert may("cat", region, STRANGER)


def test_forced_format_keeps_old_rows(scene):
    region = scene.region(**SMALL)
    server = Server(scene, region).start()
    scene.fablock("append", server.url, "events", stdin="a private row")
    assert find_all(region, b"a private row")
    scene.fablock("init", "--force", server.url, *SHAPE)
    server.process.end(signal.SIGTERM)
    promised(not find_all(region, b"a private row"), "the row is still in the file")


def test_idle_readers_use_up_descriptors(scene):
    server = Server(scene, scene.region(**SMALL))
    server.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (96, 96)))
    scene.fablock("append", server.url, "events", stdin="row")
    readers = scene.python("""
        readers = []
        try:
            while len(readers) < 60:
                readers.append(fablock.ColumnReader(sys.argv[1], "events"))
        except fablock.Error:
            pass
        print("idle")
        sys.stdin.read()
    """, server.url)
    readers.expect("idle")
    promised(within(20, lambda: scene.attempt("append", server.url, "events", stdin="row")[0] == 0),
             "a peer cannot get in")
