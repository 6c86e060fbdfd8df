"""A real Prometheus that scrapes a local cluster every second."""

import json
import shutil
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import pytest

from local_cluster import SOURCE_DIRECTORY, LocalCluster, start_process, wait_until

RULES_PATH = SOURCE_DIRECTORY / "deploy/prometheus/alerts.yml"
needs_prometheus = pytest.mark.skipif(
    shutil.which("prometheus") is None, reason="needs Debian's package prometheus")


@contextmanager
def run_prometheus(cluster: LocalCluster) -> Iterator[Callable[[str], list[Any]]]:
    """Yields a function that returns the samples of a query, once every brain is scraped."""
    address = f"{cluster.host}:{cluster.base_port - 1}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_query(query: str) -> list[Any]:
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": query})
        with opener.open(url, timeout=30) as response:
            return list(json.load(response)["data"]["result"])

    targets = [cluster.get_api_address(brain_id) for brain_id in cluster.processes]
    config_path = cluster.directory / "prometheus.yml"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "fleetbrain", "static_configs": [{"targets": targets}],
                            "authorization": {"credentials": cluster.token}}]}))
    with start_process(["prometheus", f"--config.file={config_path}",
                        f"--storage.tsdb.path={cluster.directory}/prometheus",
                        f"--web.listen-address={address}"],
                       cluster.directory / "prometheus.log") as prometheus:
        try:
            wait_until(lambda: len(run_query("up == 1")) == len(targets))
            yield run_query
        finally:
            prometheus.kill()
