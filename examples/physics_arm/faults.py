"""The faults. Each starts while the arm carries the item, and returns once it has ended."""

import signal
from collections.abc import Callable
from functools import partial

from cluster import Cluster
from work_cell import WorkCell


def kill_owner(cell: WorkCell, cluster: Cluster) -> None:
    assert cell.command is not None
    owner_id = cell.command.owner_id
    cluster.kill_brain(owner_id)
    cell.run_until(lambda: cell.command is not None and cell.command.owner_id != owner_id,
                   "a failover")
    cluster.start_brain(owner_id)


def cut_link(cell: WorkCell, cluster: Cluster) -> None:
    cluster.set_link_up(False)
    cell.run_until(lambda: not cell.is_on_chunk(), "the fallback")
    cell.run_for(1)
    cluster.set_link_up(True)


def trigger_protective_stop(cell: WorkCell, _: Cluster) -> None:
    """The controller calls reset_motion when the stop ends."""
    cell.is_stopped = True
    cell.run_for(0.5)
    cell.is_stopped = False


def restart_controller(cell: WorkCell, _: Cluster) -> None:
    cell.restart_controller()
    cell.run_until(cell.is_on_chunk, "a chunk after the restart")


def stall_controller(cell: WorkCell, _: Cluster) -> None:
    cell.controller.send_signal(signal.SIGSTOP)
    cell.run_for(0.4)
    cell.controller.send_signal(signal.SIGCONT)


def block_arm(duration_s: float, cell: WorkCell, _: Cluster) -> None:
    cell.simulation.set_blocked(True)
    cell.run_for(duration_s)
    cell.simulation.set_blocked(False)
    cell.monitor.speeds.skip_reaction_time()


# The policy applies this fault, throughout a task whose payload asks for it.
GRIPPER_NOISE = "gripper_noise"
FAULTS: dict[str, Callable[[WorkCell, Cluster], None] | None] = {
    "none": None,
    "brain_kill": kill_owner,
    "link_loss": cut_link,
    "reset": trigger_protective_stop,
    "restart": restart_controller,
    "stall": stall_controller,
    "blocked_arm": partial(block_arm, 2),
    # It ends before the following-error limit is reached, with nearly that error stored.
    "brief_block": partial(block_arm, 0.12),
    GRIPPER_NOISE: None,
}
