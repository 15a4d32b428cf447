"""Backups by the command."""
import pytest

from known import promised
from scene import FABLOCK


def test_backup_under_run_is_refused(scene):
    region, backup = scene.region(), scene.folder / "backup"
    scene.fablock("append", region, "events", stdin="a row")
    status, said = scene.attempt("run", region, "nightly", "--", FABLOCK, "backup", region, backup)
    promised(status == 0 and "nightly" in said, said)
    scene.fablock("restore", backup)
    assert scene.fablock("cat", backup, "events") == "a row"


@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_the_commands_memory_does_not_grow_with_the_rows(scene, fabric):
    """Mapped pages count too. A child inherits its parent's peak, so a small process starts them."""
    megabytes = 96
    region, backup = scene.region("--fabric", fabric, domains=4, size="1G"), scene.folder / "backup"
    rows = "".join(f"{number:08}" * 12_500 + "\n" for number in range(10 * megabytes))
    scene.fablock("append", "--lines", region, "events", stdin=rows)
    starter = scene.python("""
        import resource, subprocess
        fablock, region, backup = sys.argv[1:]
        for command in ["backup", region, backup], ["restore", backup], ["check", backup]:
            subprocess.run([fablock, *command], check=True, stdout=subprocess.DEVNULL)
        print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)
    """, FABLOCK, region, backup)
    assert int(starter.hear()) < megabytes // 2
    assert scene.fablock("cat", backup, "events").count("\n") == 10 * megabytes
