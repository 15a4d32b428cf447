"""Followers behind slow links."""
import fablock

from known import promised
from links import Link
from servers import Server


def test_follower_never_passes_large_row(scene):
    region = scene.region(size="256M", domains=4)
    with fablock.Table(region) as table:
        table.column("rows", 32 << 20).append(bytes(17 << 20))
    link = Link(scene, Server(scene, region, "--memory").start(), bytes_a_second=12e6)
    news = fablock.follow(link.url, {"rows": 0}).read(timeout=80)
    promised(news and len(news["rows"][0]) == 17 << 20, "the row never came")
