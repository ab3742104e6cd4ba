"""A store with name servers that are slow, or have died."""

import socket
import threading
from collections.abc import Iterator
from typing import Any

import pytest
from conftest import eventually
from test_hangs import PATIENCE, FakeNode

import lhstore
from lhstore._net import _cluster


class NameServer:
    """Every name under .test is loopback. A lookup waits while `up` is clear, or for good if the name says so."""

    def __init__(self) -> None:
        self.up = threading.Event()
        self.ended = threading.Event()
        self.fails = False
        self.address = "127.0.0.1"
        self.asked: list[str] = []
        self._look_up = socket.getaddrinfo

    def look_up(self, host: str, *rest: Any, **options: Any) -> Any:
        if host.endswith(".test"):
            self.asked.append(host)
            (self.ended if host.startswith("hung") else self.up).wait()
            if self.fails:
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
            host = self.address
        return self._look_up(host, *rest, **options)


@pytest.fixture
def names(monkeypatch: pytest.MonkeyPatch) -> Iterator[NameServer]:
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.look_up)
    yield server
    server.up.set()
    server.ended.set()


def read(store: lhstore.Store) -> bytes | None:
    with store.snapshot() as snapshot:
        return snapshot.get("row")


def test_a_lookup_outlasts_the_connections_that_give_up_on_it(
    names: NameServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def answer_at_the_third_try(failures: int) -> None:
        if failures == 2:
            names.up.set()

    monkeypatch.setattr(_cluster, "_PATIENCE_SECONDS", 0.2)
    monkeypatch.setattr(_cluster, "back_off", answer_at_the_third_try)
    asked_before: list[list[str]] = []
    answer = names.up.set
    monkeypatch.setattr(names.up, "set", lambda: (asked_before.append(names.asked.copy()), answer()))
    with lhstore.connect(f"db.test:{FakeNode().port}", timeout=PATIENCE) as store:
        assert read(store) is None
    assert len(asked_before[0]) <= 1


@pytest.mark.parametrize("hangs", [True, False])
def test_a_store_reconnects_while_no_name_server_answers(names: NameServer, hangs: bool) -> None:
    async def drop_connections() -> None:
        store._store._cluster._close_connections("broken")

    names.up.set()
    with lhstore.connect(f"db.test:{FakeNode().port}", timeout=20) as store:
        names.fails = True
        if hangs:
            names.up.clear()
        store._loop.run(drop_connections)
        assert read(store) is None


def test_no_call_waits_for_one_nodes_name_while_another_is_known(
    names: NameServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_cluster, "_PATIENCE_SECONDS", PATIENCE)
    names.up.set()
    port = FakeNode().port
    with lhstore.connect(f"db.test:{port}", timeout=20) as store:
        store._store._cluster._addresses.insert(0, f"hung.test:{port}")
        assert read(store) is None


def test_a_timeout_names_the_name_server(names: NameServer) -> None:
    with pytest.raises(lhstore.UnavailableError, match=r"hung\.test:1: no name server has answered"):
        lhstore.connect("hung.test:1", timeout=1)


class NamedNode(FakeNode):
    """It lists db.test as its cluster's only node, and says that its own name is `name`."""

    def __init__(self, name: str, host: str, port: int = 0) -> None:
        super().__init__(host, port)
        self.name = f"{name}:{self.port}"

    def _answer(self, frame: Any) -> Any:
        answer = super()._answer(frame)
        for response in answer.responses:
            response.coordinated.nodes.append(f"db.test:{self.port}")
            response.info.member.address = self.name
        return answer


def test_a_name_that_leads_to_another_node_is_looked_up_again(names: NameServer) -> None:
    other = NamedNode("other.test", "127.0.0.1")
    wanted = NamedNode("db.test", "127.0.0.2", other.port)
    unused = wanted.clock
    names.up.set()
    with lhstore.connect(f"db.test:{other.port}", timeout=20) as store:
        names.address = "127.0.0.2"
        eventually(lambda: read(store) is None and wanted.clock > unused)
