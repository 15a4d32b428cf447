"""`ls --long` and `metrics`, on large regions and beside changes to the catalogue."""
import json
import re

import fablock

from known import promised
from peers import Peer
from servers import Server


def listed_bounds(said):
    return {each["name"]: each["next"] for each in json.loads(said)}


def scraped_bounds(said):
    return {name: int(end) for name,
            end in re.findall(r'^fablock_domain_next\{.*domain="(\w+)".*} (\d+)$', said, re.M)}


def test_listing_races_past_1024_domains(scene):
    region = scene.region(domains=4096, size="1G", peers=2)
    truth = {}
    with fablock.Table(region) as table:
        for number in range(4096):
            column = table.column(f"c{number}", 4096)
            column.append(bytes(64 * (number % 37)))
            truth[f"c{number}"] = column.bounds()[1]
    for _ in range(10):
        for command, parse in (("ls", "--long", "--json"), listed_bounds), (("metrics",), scraped_bounds):
            status, said = scene.attempt(*command, region)
            promised(status == 0 and parse(said) == truth,
                     f"{command[0]} gave {status}, or another column's bounds")


def test_ls_calls_growing_dataset_damaged(scene):
    server = Server(scene, scene.region(size="4G"), "--memory").start()
    grower = Peer(scene, server.url)
    grower.run("datasets = [table.dataset(f'events{n}', {'id': 'int64'}, 1 << 20) for n in range(8)]")
    grower.begin("""
        while True:
            for dataset in datasets:
                dataset.append((1,))
                dataset.domain.grow(dataset.domain.size + 4096)
    """)
    for _ in range(100):
        status, said = scene.attempt("ls", "--long", server.url)
        promised(status == 0 and "?" not in said and said.count("events") == 8, said)


def test_metrics_fails_beside_removal(scene):
    server = Server(scene, scene.region(), "--memory").start()
    remover = Peer(scene, server.url)
    remover.run("table.column('lasting').append(b'row')")
    remover.begin("""
        while True:
            for n in range(8):
                table.dataset(f'scratch{n}', {'id': 'int64'}, 1 << 20).append((n,))
            for n in range(8):
                table.remove(f'scratch{n}')
    """)
    for command in [("ls", "--long")] * 150 + [("metrics",)] * 10:
        status, said = scene.attempt(*command, server.url)
        promised(status == 0 and "lasting" in said, said)


def test_clean_leader_trips_dirty_alert(scene):
    def alerts():
        return re.search(r"^fablock_domains_dirty\S* (\d+)$", scene.fablock("metrics", region),
                         re.M)[1] != "0"

    region = scene.region()
    Peer(scene, region).holding("leader").process.end()
    successor = Peer(scene, region).holding("leader")
    assert successor.run("guard.dirty")
    promised(not alerts(), "the alert fires while a healthy leader has the domain")
    successor.run("guard.unlock()")
    assert alerts()
