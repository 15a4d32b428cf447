"""Backups by the command."""
from known import promised
from scene import FABLOCK


def test_backup_under_run_is_refused(scene):
    region, backup = scene.region(), scene.folder / "backup"
    scene.fablock("append", region, "events", stdin="a row")
    status, said = scene.attempt("run", region, "nightly", "--", FABLOCK, "backup", region, backup)
    promised(status == 0 and "nightly" in said, said)
    scene.fablock("restore", backup)
    assert scene.fablock("cat", backup, "events") == "a row"
