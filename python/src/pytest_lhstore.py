"""The fixtures. pytest loads this in every run, so it imports the client only for a test that asks for one."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from lhstore import Store
    from lhstore.testing import TestCluster


@pytest.fixture
def lhstore_cluster() -> "Iterator[TestCluster]":
    """An empty lhstore cluster of three nodes, for this test alone."""
    from lhstore.testing import TestCluster

    with TestCluster() as cluster:
        yield cluster


@pytest.fixture
def lhstore_store(lhstore_cluster: "TestCluster") -> "Iterator[Store]":
    """A blocking store that is connected to `lhstore_cluster`."""
    with lhstore_cluster.connect() as store:
        yield store
