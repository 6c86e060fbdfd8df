#!/usr/bin/env python3
"""Summarizes the messages between brains, and the size of each site's directory.

Usage: fleetsim run FILE --virtual --trace --output DIRECTORY 2>&1 | peer_traffic.py
"""

import collections
import re
import statistics
import sys

LINE = re.compile(r"\s*([\d.]+) machine=(\d+) peer_messages_hz=([\d.]+) reports_to=([\d,]*)")


def format_distribution(values: list[float]) -> str:
    return (f"mean {statistics.mean(values):.1f}, median {statistics.median(values):.1f}, "
            f"maximum {max(values):.1f}")


def main() -> None:
    machine_rates: dict[str, list[float]] = collections.defaultdict(list)
    directory_sizes: collections.Counter[tuple[str, str]] = collections.Counter()
    for match in filter(None, map(LINE.match, sys.stdin)):
        time, machine, rate_hz, sites = match.groups()
        machine_rates[machine].append(float(rate_hz))
        directory_sizes.update((time, site) for site in sites.split(",") if site)
    if not directory_sizes:
        sys.exit("error: the input has no peer_messages_hz line; pass --trace to fleetsim")
    rates = [statistics.mean(samples) for samples in machine_rates.values()]
    print(f"messages a second from each of {len(rates)} brains: {format_distribution(rates)}")
    print("brains that report to a site, in each 10 s: "
          + format_distribution(list(directory_sizes.values())))


if __name__ == "__main__":
    main()
