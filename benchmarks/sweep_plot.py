"""Table cells and plots for figures that were measured on several seeds."""

import statistics
from pathlib import Path
from typing import Any

from run_scenarios import format_value


def format_range(values: list[Any]) -> str:
    if None in values:
        return "-"
    low, high = format_value(min(values)), format_value(max(values))
    return low if low == high else f"{low} to {high}"


def create_figure() -> Any:
    from matplotlib import figure, rcParams  # type: ignore

    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "fleetbrain"})
    return figure.Figure(figsize=(12, 3.9), layout="constrained")


def draw_samples(axes: Any, values: list[int], samples: list[list[float]], label: str,
                 style: tuple[str, str]) -> None:
    """Draws the mean of each value's samples as a line, and their range as a band."""
    color, line_format = style
    means, lows, highs = zip(*((statistics.mean(row), min(row), max(row)) for row in samples))
    axes.plot(values, means, line_format, color=color, markersize=4, label=label)
    axes.fill_between(values, lows, highs, color=color, alpha=0.2, linewidth=0)
    axes.grid(alpha=0.3)


def save_figure(figure: Any, output_path: Path) -> None:
    output_path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(output_path, metadata={"Date": None} if output_path.suffix == ".svg" else None)
