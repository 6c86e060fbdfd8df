"""A command that has reported success must not take effect again later (P5, API-1, API-12).

One follower is paused. The CLI and the Python client each time out on it, repeat their request on
another brain, and report success. The caller then submits a task to the cancelled group, and
raises the priority that it had lowered. The follower resumes, and reads the first copies from
connections that the clients closed seconds ago. CASE_CONTROL=1 kills it instead of resuming it.
"""

import signal
import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, Cluster, format_counts, run_concurrent_calls
from fleetbrain.client import Client

cluster = Cluster(3)
cluster.start_brains()
urls = [f"http://127.0.0.1:{cluster.get_api_port(brain_id)}" for brain_id in cluster.brain_ids]
leader_id, follower_id = cluster.get_leader()[0], cluster.get_follower_id()
WRITES = {
    "cli_cancel": lambda name: cluster.run_command("group", "cancel", SITE, name),
    "python_cancel": lambda name: Client(urls, cluster.token, SITE).cancel_group(name),
    "cli_priority": lambda name: cluster.run_command("task", "set-priority", SITE, name, 1),
}


def run_writes(index):
    """Repeats with new tasks until the client's random first brain is the paused one."""
    kind, send_write = list(WRITES.items())[index]
    client = Client(urls[leader_id], cluster.token, SITE)
    for trial_index in range(60):
        name = f"{kind}-{trial_index}"
        client.submit_task(name, group=name, priority=5)
        start_time = time.monotonic()
        send_write(name)
        if time.monotonic() - start_time > 4:
            if kind == "cli_priority":
                client.set_priority(name, 900)
                return name
            return client.submit_task(f"{name}-new", group=name, priority=900).id


cluster.brains[follower_id].send_signal(signal.SIGSTOP)
task_ids = run_concurrent_calls(run_writes, len(WRITES))
require_condition(all(task_ids), "a client never chose the paused brain")
cluster.brains[follower_id].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
time.sleep(4)
tasks = [Client(urls[leader_id], cluster.token, SITE).get_task(task_id) for task_id in task_ids]
finish_case(
    all((task.state, task.priority) == ("queued", 900) for task in tasks),
    "expected 3 x queued with priority=900, got "
    + format_counts(f"{task.state} with priority={task.priority}" for task in tasks),
)
