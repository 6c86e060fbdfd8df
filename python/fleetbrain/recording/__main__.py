"""Replays a policy program on a recording, and compares its chunks with the recorded ones."""

import argparse
import os
import runpy
import sys
import traceback
from typing import NoReturn

import fleetbrain.policy
from fleetbrain.policy.caches import RefreshFunction
from fleetbrain.recording import RecordingError, read_metadata, replay_policy

DIFFERENCE_EXIT_STATUS = 1
ERROR_EXIT_STATUS = 2


def print_comparisons(arguments: argparse.Namespace,
                      compute_chunks: fleetbrain.policy.PolicyFunction,
                      refresh_caches: RefreshFunction | None) -> bool:
    """Returns whether every exact input has reproduced its chunk."""
    exact_count = approximate_count = difference_count = 0
    start_time_ns = None
    print(f"{'TIME_S':>8} {'SEQUENCE':>12} {'MAX_ERROR':>10}  RESULT")
    for comparison in replay_policy(arguments.recording, compute_chunks, arguments.program,
                                    refresh_caches):
        exchange, errors = comparison.exchange, comparison.position_errors
        start_time_ns = start_time_ns or exchange.time_ns
        result = "equal"
        if comparison.chunk is None:
            result = "refused"
        elif errors.max() > arguments.tolerance:
            result = f"joint {exchange.observation.joints[errors.argmax()].name!r} differs"
        elif max(comparison.output_errors.values(), default=0) > arguments.tolerance:
            name = max(comparison.output_errors, key=comparison.output_errors.__getitem__)
            result = f"output {name!r} differs"
        print(f"{(exchange.time_ns - start_time_ns) / 1e9:8.3f} {exchange.sequence:12} "
              f"{errors.max():10.6f}  {result}{'' if exchange.is_exact else ' (approximate)'}")
        exact_count += exchange.is_exact
        approximate_count += not exchange.is_exact
        difference_count += exchange.is_exact and result != "equal"
    if exact_count == 0:
        raise RecordingError("the recording has no chunk whose input can be rebuilt exactly")
    print(f"{difference_count} of {exact_count} chunks differ; "
          f"{approximate_count} more had approximate inputs")
    return difference_count == 0


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m fleetbrain.recording", description=__doc__)
    parser.add_argument("--tolerance", type=float, default=1e-4,
                        help="of a position, in radians or metres [%(default)s]")
    parser.add_argument("--program", default="fleetbrain", help="the fleetbrain executable")
    parser.add_argument("recording", help="an MCAP file")
    parser.add_argument("policy", help="a Python file that calls serve_policy")
    parser.add_argument("policy_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not arguments.tolerance >= 0:
        parser.error(f"--tolerance={arguments.tolerance}, expected 0 or more")

    def serve_recording(compute_chunks: fleetbrain.policy.PolicyFunction, *_: object,
                        refresh_caches: RefreshFunction | None = None, **__: object) -> NoReturn:
        is_equal = print_comparisons(arguments, compute_chunks, refresh_caches)
        sys.exit(0 if is_equal else DIFFERENCE_EXIT_STATUS)

    # The program runs as a brain would start it, but its serve_policy gets the recording.
    setattr(fleetbrain.policy, "serve_policy", serve_recording)
    sys.argv = [arguments.policy, *arguments.policy_arguments]
    sys.path.insert(0, os.path.dirname(os.path.abspath(arguments.policy)))
    try:
        read_metadata(arguments.recording)
        runpy.run_path(arguments.policy, run_name="__main__")
    except RecordingError as error:
        parser.error(f"{arguments.recording}: {error}")
    except OSError as error:
        parser.error(str(error))
    except Exception:  # Python's own exit status would be DIFFERENCE_EXIT_STATUS.
        parser.exit(ERROR_EXIT_STATUS, traceback.format_exc())
    parser.error(f"{arguments.policy} did not call fleetbrain.policy.serve_policy")


if __name__ == "__main__":
    main()
