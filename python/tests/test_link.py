"""A real link agent, with TLS."""

import asyncio
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

import pytest
from conftest import ROOT, LocalCluster, eventually

import lhstore
import lhstore.aio


class Agent:
    def __init__(self, tls: Path | None) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.address = f"127.0.0.1:{free.getsockname()[1]}"
        self.tls = tls

    def __enter__(self) -> Self:
        command = [ROOT / "bin/lhstore", "link", "--listen", self.address, *(["--tls", self.tls] if self.tls else [])]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert self.process.stdout and b"listening" in self.process.stdout.readline()
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.communicate()

    def frames(self) -> float:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if self.tls:
            context.load_cert_chain(self.tls / "tls.crt", self.tls / "tls.key")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with opener.open(f"http{'s' if self.tls else ''}://{self.address}/metrics") as page:
            return float(re.findall(r"^lhstore_link_frames_total (.*)", page.read().decode(), re.MULTILINE)[0])

    def await_use(self, call: Callable[[], object]) -> None:
        before, deadline = self.frames(), time.monotonic() + 60
        while self.frames() < before + 10:
            assert time.monotonic() < deadline
            call()


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("link"), "--nodes", "1", "--replicas", "1", "--tls") as cluster:
        yield cluster


def test_no_commit_fails_while_the_agent_hangs_dies_and_returns(secured: LocalCluster, row: str) -> None:
    agent = Agent(secured.folder / "certs/client")
    commits = 0

    def add() -> None:
        nonlocal commits
        store.transact(lambda tx: tx.put(row, "", b"%d" % (int(tx.get(row, "") or 0) + 1)))
        commits += 1

    with lhstore.connect(secured.addresses, tls=agent.tls, link=agent.address) as store:
        with agent:
            agent.await_use(add)
            agent.process.send_signal(signal.SIGSTOP)
            add()
            agent.process.send_signal(signal.SIGCONT)
            agent.await_use(add)
        add()
        assert int(store.transact(lambda tx: tx.get(row, ""))) == commits


def test_a_worker_keeps_to_its_own_cluster_if_the_name_leads_the_agent_to_another(
    secured: LocalCluster, tmp_path: Path, row: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    certs, port = secured.folder / "certs", secured.addresses.rpartition(":")[2]
    own = f"127.0.0.2:{port}"
    look_up = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, *a, **k: look_up("127.0.0.2" if host == "localhost" else host, *a, **k)
    )
    options = ["--data", tmp_path, "--listen", own, "--join", own, "--memory", "512MiB", "--tls", certs / "node"]
    with Agent(certs / "client") as agent, subprocess.Popen([ROOT / "bin/lhstore", "node", *map(str, options)]) as node:
        try:
            secured.run("init", "--cluster", own, "--replicas", "1", "--timeout", "2m", "--tls", certs / "admin")
            with lhstore.connect(secured.addresses, tls=agent.tls, link=agent.address) as other:
                agent.await_use(lambda: other.transact(lambda tx: tx.get(row, "")))
                with lhstore.connect(f"localhost:{port}", tls=agent.tls, link=agent.address) as store:
                    store.transact(lambda tx: tx.put(row, "", b"mine"))
                assert other.transact(lambda tx: tx.get(row, "")) is None
            assert secured.run("get", row, "--raw", "--cluster", own, "--tls", certs / "admin") == b"mine"
        finally:
            node.terminate()


def test_it_carries_long_values_for_programs_and_commands_but_not_for_an_admin(
    secured: LocalCluster, row: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    value = os.urandom(3 << 20)

    async def write_and_read() -> bytes | None:
        async def put(tx: lhstore.aio.Transaction) -> None:
            tx.put(row, "", value)

        async with lhstore.aio.connect(secured.addresses, tls=agent.tls) as store:
            await store.transact(put)
            while not agent.frames():
                await store.transact(lambda tx: tx.get(row, "none"))
            return await store.transact(lambda tx: tx.get(row, ""))

    with Agent(secured.folder / "certs/client") as agent:
        monkeypatch.setenv("LHSTORE_LINK", agent.address)
        with lhstore.connect(secured.addresses, tls=secured.folder / "certs/admin") as store:
            store.transact(lambda tx: tx.get(row, ""))
        assert not agent.frames()
        assert asyncio.run(asyncio.wait_for(write_and_read(), 60)) == value
        get = ("get", row, "--raw", "--cluster", secured.addresses, "--tls", agent.tls)
        agent.await_use(lambda: secured.run(*get) == value or pytest.fail("another value"))


def test_a_limited_certificate_keeps_its_limits_behind_an_agent_until_it_is_revoked(secured: LocalCluster) -> None:
    certs = secured.folder / "certs"
    secured.run("certs", "--dir", certs, "--client", "admin", "--read", "page:", "--write", "score:")

    def write_long_keys(tx: lhstore.Transaction) -> None:
        """They need a stand-in for a primary."""
        for number in range(1100):
            tx.put(f"score:{number:4000}", "", b"1")

    with (
        Agent(certs / "client") as agent,
        lhstore.connect(secured.addresses, tls=certs / "client-admin", link=agent.address) as store,
    ):
        agent.await_use(lambda: store.transact(lambda tx: tx.get("page:1", "")))
        with pytest.raises(lhstore.RefusedError, match="may only read and write rows that begin with 'score:'"):
            store.transact(lambda tx: tx.get("secret", ""))
        with pytest.raises(lhstore.RefusedError, match="forbidden"):
            store.transact(lambda tx: tx.put("page:1", "", b""))
        store.transact(write_long_keys)
        with store.snapshot() as snapshot:
            assert len(list(snapshot.scan(row_prefix="score:"))) == 1100

        secured.run("revoke", certs / "client-admin", "--cluster", secured.addresses, "--tls", certs / "admin")
        with pytest.raises(lhstore.RefusedError, match="revoked"):
            for _ in range(100_000):
                store.transact(lambda tx: tx.get("page:1", ""))


def test_a_worker_with_a_limited_certificate_runs_only_for_its_rows(secured: LocalCluster) -> None:
    certs = secured.folder / "certs"
    secured.run("certs", "--dir", certs, "--client", "ranker", "--write", "mine:")
    with (
        lhstore.connect(secured.addresses, tls=certs / "admin") as admin,
        Agent(certs / "client-ranker") as agent,
        lhstore.connect(secured.addresses, tls=agent.tls, link=agent.address) as ranker,
    ):
        agent.await_use(lambda: ranker.transact(lambda tx: tx.get("mine:1")))
        with pytest.raises(lhstore.RefusedError):
            ranker.observers.define("rank", "page")
        admin.observers.define("rank", "page")
        ranker.observers.define("rank", "page")
        admin.transact(lambda tx: [tx.put(row, "page", b"") for row in ("mine:1", "theirs:1")])
        ranker.transact(lambda tx: tx.trigger("rank", "mine:2"))
        with pytest.raises(lhstore.RefusedError, match="forbidden"):
            ranker.transact(lambda tx: tx.trigger("rank", "theirs:2"))
        with ranker.observers.run("rank", lambda tx, row, _: tx.put("mine:ranked", row, b"")):
            eventually(lambda: [(each.runs, each.backlog) for each in ranker.observers.status()] == [(2, 1)])
        assert ranker.transact(lambda tx: dict(tx.list("mine:ranked"))).keys() == {"mine:1", "mine:2"}
