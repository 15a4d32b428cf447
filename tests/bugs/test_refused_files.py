"""A lone server changes nothing on a file that it refuses."""
import os
import signal
import subprocess

from known import known_bug, promised
from servers import Server


@known_bug
def test_refused_unused_file_is_changed(scene):
    region, unused = scene.region(), scene.folder / "unused"
    subprocess.run(["cp", "--sparse=always", region, unused], check=True)
    server = Server(scene, region).start()
    scene.fablock("append", server.url, "events", stdin="a row")
    server.process.end(signal.SIGTERM)
    subprocess.run(["cp", "--sparse=always", unused, region], check=True)
    server.start()
    assert "old disk" in str(scene.attempt("append", server.url, "events", stdin="another"))
    promised(os.path.getsize(region) == os.path.getsize(unused), "the refused file has grown")
