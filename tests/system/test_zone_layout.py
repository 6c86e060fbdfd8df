"""`init`, `site add` and `config check` with zones."""

import tomllib
from pathlib import Path
from typing import Any

import pytest

from local_cluster import run_fleetbrain

HOSTS = ",".join([f"127.0.1.{number}/north_edge" for number in (1, 2, 3)] +
                 ["127.0.2.1@7/south_edge"] * 3 + ["127.0.3.1/region"] * 2)


@pytest.fixture
def config_path(tmp_path: Path) -> Path:
    run_fleetbrain("init", tmp_path, "--hosts", HOSTS, "--site", "north:300/north_edge")
    return tmp_path / "fleetbrain.toml"


def list_sites(config_path: Path) -> list[dict[str, Any]]:
    return list(tomllib.loads(config_path.read_text())["sites"])


def test_replicas_are_in_the_home_zone(config_path: Path) -> None:
    run_fleetbrain("--config", config_path, "site", "add", "south", "--home-zone", "south_edge",
                   "--overflow-zones", "region,spot")
    north, south = list_sites(config_path)
    assert (north["home_zone"], north["replicas"]) == ("north_edge", [0, 1, 2])
    assert (south["home_zone"], south["replicas"]) == ("south_edge", [3, 4, 5])
    assert south["overflow_zones"] == ["region", "spot"]
    assert run_fleetbrain("--config", config_path, "config", "check").stdout.startswith(
        "warning: site south loses its quorum if rack 7 of zone south_edge fails\n" +
        str(config_path))


@pytest.mark.parametrize("options", [(), ("--home-zone", "moon")])
def test_site_needs_a_listed_home_zone(config_path: Path, options: tuple[str, ...]) -> None:
    result = run_fleetbrain("--config", config_path, "site", "add", "south", *options,
                            expected_status=1)
    assert "one of: north_edge, region, south_edge" in result.stderr
    assert len(list_sites(config_path)) == 1


@pytest.mark.parametrize(("replicas", "expected_warning"), [
    ("[0, 6, 7]", "site north loses its quorum if its WAN fails: 2 of its 3 replicas"),
    ("[0, 1, 7]", "site north tolerates no failure of a replica while its WAN is out")])
def test_check_names_what_a_wan_outage_stops(config_path: Path, replicas: str,
                                             expected_warning: str) -> None:
    config_path.write_text(config_path.read_text().replace("[0, 1, 2]", replicas))
    assert expected_warning in run_fleetbrain("--config", config_path, "config", "check").stdout
