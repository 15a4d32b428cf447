"""`fablock run -s`, and how the other commands show its readers."""
import signal

from harness import EX_USAGE, FABLOCK, PATIENCE, eventually, fablock, gone


def read(region, domain):
    process = region.start("run", "-s", "--lease", 120, region, domain, "--", "sh", "-c", "echo $$; exec cat")
    process.command = int(process.stdout.readline())
    return process


def test_readers_run_together_and_a_writer_waits_for_all(region):
    readers = [read(region, "job") for _ in range(2)]
    fablock("run", "-s", "-n", region, "job", "--", "true")
    fablock("run", "-s", "-x", "-n", region, "job", "--", "true", status=1)
    writer = region.queue("job", "true")
    fablock("run", "-s", "-n", region, "job", "--", "true", status=1)
    shown = region.domain("job")
    assert shown["state"] == "shared" and shown["holder"] is None
    assert {reader["pid"] for reader in shown["readers"]} == {reader.pid for reader in readers}
    assert b"and 1 reader" in fablock("status", region).stdout
    assert str(readers[0].pid).encode() in fablock("describe", region, "job").stdout
    for reader in readers:
        assert writer.poll() is None
        reader.stdin.close()
        assert reader.wait(PATIENCE) == 0
    assert writer.wait(PATIENCE) == 0


def test_a_reader_that_fails_or_is_killed_leaves_the_domain_clean(region):
    fablock("run", "-s", region, "job", "--", "false", status=1)
    reader = read(region, "job")
    reader.send_signal(signal.SIGKILL)
    assert not region.dirty("job")
    eventually(lambda: gone(reader.command))


def test_a_reader_is_told_of_a_dirty_domain_and_cannot_clear_it(region):
    fablock("run", region, "job", "--", "false", status=1)
    assert region.grant("job", "-s")[1]
    done = fablock("run", "-s", "--mark-clean", region, "job", "--", "true", status=EX_USAGE)
    assert b"--mark-clean" in done.stderr and region.dirty("job")


def test_a_readers_command_may_read_again_but_not_upgrade(region):
    nested = "run", "-s", region, "job", "--", FABLOCK, "run"
    fablock(*nested, "-s", region, "job", "--", "true")
    done = fablock(*nested, region, "job", "--", "true", status=EX_USAGE)
    assert b"wait for itself" in done.stderr
