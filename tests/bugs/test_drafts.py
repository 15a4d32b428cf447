"""What a backup that is killed leaves behind."""
import os

from known import promised


def test_killed_backup_leaves_draft(scene):
    region, folder = scene.region(), scene.folder / "backups"
    scene.fablock("append", region, "events", stdin="a row")
    folder.mkdir()
    stalling = os.environ | {"LD_PRELOAD": str(scene.program("stalled_sync")), "STALL_AT_SYNC": "1"}
    monday = scene.spawn("backup", "--no-locks", region, folder / "monday", env=stalling)
    assert "stalled" in monday.hear()
    [draft] = (file for file in folder.glob("monday.partial-*") if "mark" not in file.suffix)
    (folder / "notes.partial-0123456789abcdef").write_text("not a region")

    scene.fablock("backup", region, folder / "tuesday")
    assert draft.exists()
    monday.end()
    scene.fablock("backup", region, folder / "wednesday")
    left = sorted(os.listdir(folder))
    promised(left == ["notes.partial-0123456789abcdef", "tuesday", "wednesday"], left)
