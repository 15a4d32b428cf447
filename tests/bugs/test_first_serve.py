"""A region that was used by path gets its first servers."""
from known import promised
from servers import Server, url_of


def test_first_serve_with_waiting_worker_condemns_stripe(scene):
    region = scene.region("--stripes", 2)
    for name in "abcd":
        scene.fablock("append", region, name, stdin="row")
    first, second = (Server(scene, region, "--stripe", stripe) for stripe in range(2))
    url = url_of(first.start(), second)
    scene.attempt("run", "-w", 0.5, url, "d", "--", "true")
    second.start()
    for name in "abcd":
        status, said = scene.attempt("cat", url, name)
        promised(status == 0 and said.split() == ["row"], said)
