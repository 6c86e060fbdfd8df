"""Exports recorded picks as a LeRobot dataset. See docs/guides/recording.md."""

import argparse
import sys
import tempfile
from pathlib import Path

from fleetbrain.recording.episodes import Episode
from fleetbrain.recording.messages import read_metadata

ERROR_EXIT_STATUS = 2
MAX_TICK_GAP_S = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m fleetbrain.recording.lerobot",
                                     description=__doc__)
    parser.add_argument("--format", choices=("v3.0", "v2.1"), default="v3.0", help="[%(default)s]")
    parser.add_argument("--fps", type=int, default=10, help="[%(default)s]")
    parser.add_argument("--outcome", action="append", dest="outcomes",
                        choices=("picked", "failed", "unknown", "withdrawn"),
                        help="of the picks to export; may be repeated [picked]")
    parser.add_argument("--camera", action="append", dest="cameras",
                        help="a tensor's name; may be repeated [all RGB images]")
    parser.add_argument("--prompt", default="pick the item",
                        help="for a task whose payload has no key `prompt` [%(default)s]")
    parser.add_argument("--program", default="fleetbrain", help="the fleetbrain executable")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("recordings", type=Path, nargs="+",
                        help="MCAP files of picks, or directories that hold some")
    arguments = parser.parse_args()
    arguments.outcomes = arguments.outcomes or ["picked"]
    if not 1 <= arguments.fps <= 1000:
        parser.error(f"--fps={arguments.fps}, expected 1 to 1000")
    if arguments.output_directory.exists():
        parser.error(f"output_directory={arguments.output_directory} exists")
    return arguments


def list_recordings(paths: list[Path]) -> list[Path]:
    """Copies of a file have the same name, and count once."""
    files = {file.name: file for path in paths
             for file in (path.rglob("*-pick.mcap") if path.is_dir() else [path])}
    return [files[name] for name in sorted(files)]


def export_dataset(arguments: argparse.Namespace, directory: Path) -> str:
    """Returns a summary."""
    # --help works without this module's libraries.
    from fleetbrain.recording.lerobot_writer import DatasetWriter

    writer = None
    paths = list_recordings(arguments.recordings)
    for path in paths:
        try:
            metadata = read_metadata(path)
            if metadata["trigger"] == "pick" and metadata.get("outcome") not in arguments.outcomes:
                continue
            episode = Episode(path)
            if episode.max_tick_gap_s > MAX_TICK_GAP_S:
                print(f"warning: {path} is skipped: it has no tick for "
                      f"{episode.max_tick_gap_s:.1f} s", file=sys.stderr)
                continue
            if episode.was_taken_over:
                print(f"warning: {path} is skipped, because it has no images of its takeover",
                      file=sys.stderr)
                continue
            writer = writer or DatasetWriter(directory, arguments.format, arguments.fps,
                                             episode.joint_names)
            if episode.joint_names != writer.joint_names:
                raise ValueError(f"the joints are {episode.joint_names}, "
                                 f"expected {writer.joint_names}")
            source = {"recording": path.name, "task_id": metadata["task_id"],
                      "outcome": metadata["outcome"]}
            if not writer.add_episode(
                    episode.read_frames(arguments.fps, arguments.cameras, arguments.program),
                    episode.prompt or arguments.prompt, source):
                print(f"warning: {path} has no input that can be rebuilt", file=sys.stderr)
        except ValueError as error:
            raise ValueError(f"{path}: {error}") from None
    if writer is None or not writer.episodes:
        raise ValueError(f"none of the {len(paths)} recordings is a usable pick with an outcome "
                         f"in {arguments.outcomes}")
    writer.write_metadata()
    return f"{len(writer.episodes)} of {len(paths)} recordings, with {writer.frame_count} frames"


def main() -> None:
    arguments = parse_arguments()
    output_directory = arguments.output_directory
    try:
        output_directory.parent.mkdir(parents=True, exist_ok=True)
        # The dataset gets its name only once it is complete.
        with tempfile.TemporaryDirectory(dir=output_directory.parent) as parent_directory:
            summary = export_dataset(arguments, Path(parent_directory, "dataset"))
            Path(parent_directory, "dataset").rename(output_directory)
    except (ImportError, OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(ERROR_EXIT_STATUS)
    print(f"exported {summary}")


if __name__ == "__main__":
    main()
