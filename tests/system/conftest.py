"""Fixtures that start real local clusters and a browser, and kill them after the test."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import pytest

from browser import start_browser
from local_cluster import LocalCluster


@pytest.fixture
def create_cluster(
        tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., LocalCluster]]:
    """Takes LocalCluster's options, and returns a cluster that is not bootstrapped or started."""
    with ExitStack() as stack:
        def create(**options: Any) -> LocalCluster:
            cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), **options)
            stack.callback(cluster.stop_brains)
            return cluster

        yield create


@pytest.fixture
def cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """Three ready brains that replicate the site "north"."""
    cluster = create_cluster()
    cluster.bootstrap_brains()
    cluster.start_brains()
    return cluster


@pytest.fixture
def browser() -> Iterator[Any]:
    pytest.importorskip("selenium")
    if shutil.which("chromedriver") is None:
        pytest.skip("chromedriver is not installed")
    with start_browser() as driver:
        yield driver
