#!/usr/bin/python3
"""Measures what each scheduling mechanism gains by itself: builds each variant of variants.toml and
runs its scenarios in virtual time. Prints a Markdown table."""

import argparse
import os
import shutil
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY / "benchmarks"), str(REPOSITORY / "scripts")]

from run_scenarios import format_value, run_scenario  # noqa: E402
from source_copy import SourceCopy, compute_edited_texts  # noqa: E402

KEYS = ["avoidable_fallback_ppm", "latency_p99_ms", "plan_age_p99_ms", "chunk_rate_hz",
        "mode_switches_per_robot_minute", "owner_changes_per_robot", "recovery_max_ms",
        "task_completion_fraction", "violation_count"]


def measure_variant(fleetsim: Path, scenario_name: str, seed: str) -> str:
    text = (REPOSITORY / "scenarios" / f"{scenario_name}.toml").read_text(encoding="utf-8")
    report = run_scenario(fleetsim, text, ["--virtual", "--threads", "1", "--seed", seed])
    cells = [scenario_name, fleetsim.name, *(format_value(report.get(key)) for key in KEYS)]
    return "| " + " | ".join(cells) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="variants to measure (default: all)")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--check-edits", action="store_true",
                        help="only check that every edit still applies")
    arguments = parser.parse_args()
    catalog = tomllib.loads(Path(__file__).with_name("variants.toml").read_text())
    variants = [entry for entry in catalog["variants"]
                if entry["name"] in (arguments.names or [entry["name"]])]
    for variant in variants:
        compute_edited_texts(variant["edits"], REPOSITORY)
    if arguments.check_edits:
        print(f"The edits of {len(variants)} variants apply.")
        return

    source = SourceCopy("variants")
    source.update_files()
    rows = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for variant in variants:
            with source.apply_edits(variant["edits"]):
                source.build_target("fleetsim")
            fleetsim = source.directory / "build" / variant["name"]
            shutil.copy(source.binary_directory / "fleetsim", fleetsim)
            rows += [executor.submit(measure_variant, fleetsim, name, arguments.seed)
                     for name in variant.get("scenarios", catalog["scenarios"])]
    print("| scenario | variant | " + " | ".join(KEYS) + " |\n" + "|---" * (len(KEYS) + 2) + "|")
    print("\n".join(sorted((row.result() for row in rows), key=lambda row: row.split()[1])))


if __name__ == "__main__":
    main()
