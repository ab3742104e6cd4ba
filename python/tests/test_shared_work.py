"""Python and Java workers share a queue, an index, a counter, a combiner and two observers, while they and a node die."""

import itertools
import os
import random
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from conftest import ROOT, LocalCluster, eventually

import lhstore
from lhstore.recipes import Combiner, Counter, DueQueue, Index

HERE = Path(__file__).parent
ROUNDS = int(os.environ.get("LHSTORE_MIXED_ROUNDS", "1"))
JAVA = [
    Path(os.environ["JAVA_HOME"], "bin/java"),
    "-XX:TieredStopAtLevel=1",
    "-cp",
    ROOT / "build/current/*",
    HERE / "Crawler.java",
]
PYTHON = [sys.executable, HERE / "crawler.py"]


def test_each_step_of_each_page_commits_once(tmp_path):
    urls, workers = [], []

    def start(program):
        workers.append(subprocess.Popen([*program, cluster.addresses], stdin=subprocess.PIPE))
        return workers[-1]

    def steps():
        by_url = defaultdict(list)
        with store.snapshot() as snapshot:
            for url, column, language in snapshot.scan(row_prefix="url:"):
                by_url[url].append((column.split()[0], language))
        return by_url

    def await_hand_overs():
        """Keeps them busy, until each language has taken each step after the other, for new pages."""
        first = len(urls)

        def have_happened():
            done = steps()
            if len(urls) < len(done) + 100:
                urls.extend([f"url:{len(urls) + i:06}" for i in range(50)])
                store.transact(lambda tx: [frontier.add(tx, url.encode()) for url in urls[-50:]])
            return len({(a, b) for url in urls[first:] for a, b in itertools.pairwise(done[url]) if a[1] != b[1]}) >= 4

        eventually(have_happened)

    options = "--nodes", "3", "--buckets", "2", "--bucket-size", "64KiB"
    with (
        LocalCluster(tmp_path / "cluster", *options) as cluster,
        lhstore.connect(cluster.addresses, timeout=120) as store,
    ):
        frontier, hosts = DueQueue(store, "frontier", 4), Combiner(store, "hosts")
        hosts.define()
        store.observers.define("parse", "content")
        store.observers.define("rank")
        try:
            for _ in range(ROUNDS):
                java, python = start(JAVA), start(PYTHON)
                await_hand_overs()
                cluster.signal(node := random.randint(1, 3))
                await_hand_overs()
                python.kill()
                python = start(PYTHON)
                cluster.start(node)
                await_hand_overs()
                java.kill()
                python.kill()
                cluster.run("node", "ready", str(node), "--cluster", cluster.addresses, "--wait", "120s")
            start(PYTHON)
            eventually(lambda: store.transact(frontier.is_empty))
            store.observers.await_idle(120)
        finally:
            for worker in workers:
                worker.kill()
                worker.communicate()

        print(f"{len(urls)} pages, {3 * ROUNDS} workers and {ROUNDS} nodes killed, {cluster.buckets()} buckets")
        done = {url: [step for step, _ in signed] for url, signed in steps().items()}
        assert done == {url: ["content", "parsed", "ranked"] for url in urls}
        pages = Index(store, "pages").group("site")
        with store.snapshot() as snapshot:
            assert [url for url, _ in pages.list(snapshot)] == urls
            assert all(pages.get(snapshot, url) == b"" for url in urls[:: len(urls) // 100])
            assert Counter(store, "fetched").get(snapshot) == len(urls)
            assert [hosts.get(snapshot, f"host:{digit}", "pages") for digit in range(10)] == [len(urls) // 10] * 10
