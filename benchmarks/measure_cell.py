#!/usr/bin/python3
"""Measures what one Wi-Fi cell carries in fleetsim's contention model. See docs/reference/wifi.md.

capacity:   arms per cell against rate and frame size, for fleetbrain and for the envelope.
codecs:     arms per cell against image quality, for JPEG, video and the envelope of each.
staggering: the largest frame and the mean batch size for each arrangement of request times.

Build first: scripts/build.sh fleetsim wifi_open_loop
"""

import argparse
import json
import math
import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any

from compare_capacity import parse_integers, render_toml
from run_scenarios import run_scenario
from sweep_plot import create_figure, draw_samples, format_range, save_figure

MAX_STATION_COUNT = 2007  # The largest association id of 802.11.
MIN_RATE_HZ = 2.5  # Also the rate of wifi_open_loop's idle stations.
BATCH_BASE_MS, PER_ROBOT_MS, MAX_BATCH, WORKER_COUNT = 31, 11, 4, 6
SEARCH_RESOLUTION = 1.03
CAPACITY_STYLES = {"fleetbrain": ("C0", "o-"), "envelope, random phases": ("black", "--"),
                   "envelope, staggered": ("gray", ":")}
CODEC_STYLES = {"JPEG": ("C0", "o-"), "JPEG, envelope": ("C0", "--"),
                "video": ("C1", "o-"), "video, envelope": ("C1", "--")}
# For the comparison of codecs, 70% of the arms work, and the others are held.
BUSY_FRACTION, BUSY_TASKS_PER_HOUR, INTER_FRAME_RATIO = 0.7, 600, 0.25

Row = dict[str, float]


def find_largest(is_feasible: Callable[[int], bool], guess: int, limit: int) -> int:
    """Returns the largest feasible value up to `limit`, within SEARCH_RESOLUTION, or 0."""
    low, high, value = 0, limit + 1, max(guess, 1)
    while high > max(low + 1, low * SEARCH_RESOLUTION):
        low, high = (value, high) if is_feasible(value) else (low, value)
        midpoint = min(math.sqrt(low * high), 1.4 * low) if low else high / 1.4
        value = min(max(round(midpoint), low + 1), high - 1)
    return low


@dataclass
class Cell:
    binary_directory: Path
    wifi: dict[str, Any]
    seed: int

    def run_open_loop(self, rate_hz: int, frame_bytes: int, arm_count: int, phases: str,
                      **overrides: float) -> Any:
        options = {"seed": self.seed, "active_hz": rate_hz, "active_bytes": frame_bytes,
                   "idle_bytes": frame_bytes, "stations": arm_count, "phases": phases, **self.wifi,
                   **overrides}
        return json.loads(subprocess.check_output([
            self.binary_directory / "wifi_open_loop",
            *(f"--{name.replace('_', '-')}={value}" for name, value in options.items())]))

    def carries_load(self, rate_hz: int, frame_bytes: int, arm_count: int, phases: str) -> bool:
        return bool(self.run_open_loop(rate_hz, frame_bytes, arm_count, phases)["is_sustainable"])

    def carries_fleet(self, rate_hz: int, frame_bytes: int, arm_count: int,
                      codec: str | None = None) -> bool:
        """Runs the production cores, with brains that could serve every arm at `rate_hz`.

        A `codec` selects the workload of the comparison of codecs.
        """
        brain_hz = 1e3 * WORKER_COUNT * MAX_BATCH / (BATCH_BASE_MS + PER_ROBOT_MS * MAX_BATCH)
        scenario: dict[str, Any] = {
            "seed": self.seed, "warmup_s": 15, "duration_s": 30, "drain_s": 0,
            "brains": {"count": 3 + int(arm_count * rate_hz / brain_hz), "replicas": 3,
                       "workers": WORKER_COUNT},
            "policy": {"batch_base_ms": BATCH_BASE_MS, "per_robot_ms": PER_ROBOT_MS,
                       "max_batch": MAX_BATCH},
            "control": {"rate_hz": rate_hz, "min_rate_hz": MIN_RATE_HZ, "horizon_ms": 1000,
                        "min_idle_rate_hz": MIN_RATE_HZ, "observation_bytes": frame_bytes},
            "wifi": {"model": "contention", **self.wifi},
            "sites": [{"name": "north", "robots": arm_count, "robots_per_access_point": arm_count}],
            "expect": {"min_active_chunk_rate_hz": 0.9 * rate_hz,
                       "max_avoidable_fallback_ppm": 1000}}
        if codec:
            scenario["control"]["codec"] = codec
            scenario["policy"]["idle"] = "hold"
            scenario["tasks"] = {"per_robot_hour": BUSY_TASKS_PER_HOUR}
        text = "".join(f"{key} = {render_toml(value)}\n" for key, value in scenario.items())
        status = run_scenario(self.binary_directory / "fleetsim", text,
                              ["--virtual", "--threads=1"], (0, 1, 3))["exit_status"]
        if status not in (0, 1, 3):
            sys.exit(f"error: fleetsim failed with arm_count={arm_count}")
        return bool(status == 0)

    def measure_capacity(self, rate_hz: int, frame_bytes: int) -> Row:
        def find_envelope(phases: str) -> int:
            return find_largest(lambda count: self.carries_load(
                rate_hz, frame_bytes, count, phases), 300, MAX_STATION_COUNT)

        envelope = find_envelope("random")
        arm_count = find_largest(lambda count: self.carries_fleet(rate_hz, frame_bytes, count),
                                 envelope, MAX_STATION_COUNT)
        return dict(zip(CAPACITY_STYLES, (arm_count, envelope, find_envelope("staggered"))))

    def measure_codecs(self, rate_hz: int, jpeg_bytes: int) -> Row:
        def measure_codec(codec: str, wire_bytes: int) -> tuple[int, int]:
            envelope = find_largest(lambda count: bool(self.run_open_loop(
                rate_hz, wire_bytes, count, "random", active_fraction=BUSY_FRACTION,
                idle_bytes=1)["is_sustainable"]), 150, MAX_STATION_COUNT)
            return find_largest(lambda count: self.carries_fleet(rate_hz, jpeg_bytes, count, codec),
                                envelope, MAX_STATION_COUNT), envelope

        return dict(zip(CODEC_STYLES, (
            *measure_codec("jpeg", jpeg_bytes),
            *measure_codec("video", round(INTER_FRAME_RATIO * jpeg_bytes)))))

    def measure_staggering(self, rate_hz: int, phases: str) -> Row:
        frame_bytes = find_largest(lambda size: self.carries_load(rate_hz, size, 300, phases),
                                   10_000, 1 << 20)
        result = self.run_open_loop(rate_hz, max(frame_bytes, 1), 300, phases)
        batch_size = result["mean_batch_size"]
        return {"largest frame (bytes)": frame_bytes, "mean batch size": batch_size,
                "accelerator time per chunk (ms)": BATCH_BASE_MS / batch_size + PER_ROBOT_MS}


def measure_table(arguments: argparse.Namespace, measure_row: Callable[[Cell, int, Any], Row],
                  title: str, values: list[Any]) -> dict[tuple[int, Any], list[Row]]:
    """Prints the ranges over the seeds, and returns each seed's row by rate and value."""
    wifi = {"spatial_streams": arguments.spatial_streams, "use_rts": arguments.use_rts}
    cells = [Cell(arguments.binary_directory, wifi, seed) for seed in arguments.seeds]
    table: dict[tuple[int, Any], list[Row]] = {}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {point: [executor.submit(measure_row, cell, *point) for cell in cells]
                   for point in product(arguments.rates, values)}
        for (rate_hz, value), row_futures in futures.items():
            rows = [future.result() for future in row_futures]
            if not table:
                print(f"| Hz | {title} | {' | '.join(rows[0])} |\n{'|---' * (len(rows[0]) + 2)}|")
            table[rate_hz, value] = rows
            ranges = [format_range([row[key] for row in rows]) for key in rows[0]]
            print(f"| {rate_hz} | {value} | {' | '.join(ranges)} |", flush=True)
    return table


def draw_capacity(arguments: argparse.Namespace, table: dict[tuple[int, Any], list[Row]],
                  styles: dict[str, tuple[str, str]], size_label: str) -> None:
    figure = create_figure()
    all_axes = figure.subplots(1, len(arguments.rates), sharey=True, squeeze=False)[0]
    for axes, rate_hz in zip(all_axes, arguments.rates):
        for label, style in styles.items():
            samples = [[row[label] for row in table[rate_hz, size]] for size in arguments.sizes]
            draw_samples(axes, arguments.sizes, samples, label, style)
        axes.set(title=f"Arms per cell, with working arms at {rate_hz} Hz", xscale="log",
                 xlabel=size_label)
    all_axes[0].set_ylim(bottom=0)
    all_axes[0].legend(fontsize="small")
    save_figure(figure, arguments.output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=["capacity", "codecs", "staggering"])
    for name, default in (("rates", "5,10"), ("sizes", "256,4000,12000,30000,65536"),
                          ("seeds", "1,2,3")):
        parser.add_argument(f"--{name}", type=parse_integers, default=default,
                            help=f"default: {default}")
    parser.add_argument("--spatial-streams", type=int, choices=range(1, 9), default=1)
    parser.add_argument("--use-rts", action="store_true")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--binary-directory", type=Path,
                        default=Path(__file__).resolve().parent.parent / "build/release/bin")
    parser.add_argument("--output", type=Path, default="out/arms_per_cell.svg",
                        help="the plot (default: %(default)s); it needs benchmarks/packages.txt")
    arguments = parser.parse_args()
    if any(rate_hz <= 0 or rate_hz % MIN_RATE_HZ for rate_hz in arguments.rates):
        parser.error(f"--rates={arguments.rates} must be positive multiples of {MIN_RATE_HZ}")
    if arguments.measurement == "capacity":
        table = measure_table(arguments, Cell.measure_capacity, "frame bytes", arguments.sizes)
        draw_capacity(arguments, table, CAPACITY_STYLES, "Frame size (bytes)")
    elif arguments.measurement == "codecs":
        table = measure_table(arguments, Cell.measure_codecs, "bytes as JPEG", arguments.sizes)
        draw_capacity(arguments, table, CODEC_STYLES, "Image quality (bytes as JPEG)")
    else:
        measure_table(arguments, Cell.measure_staggering, "phases",
                      ["random", "staggered", "batched"])


if __name__ == "__main__":
    main()
