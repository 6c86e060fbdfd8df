"""`config reload` and `brain drain` must wait for --timeout (OPS-29).

The brain is paused for 3 s during each command, which has --timeout 30.
Control input: the pause lasts 1 s.
"""

import signal
import threading

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster, summarize_command


def run_during_pause(*arguments):
    cluster.brains[0].send_signal(signal.SIGSTOP)
    timer = threading.Timer(1 if IS_CONTROL else 3, cluster.brains[0].send_signal, [signal.SIGCONT])
    timer.start()
    result = cluster.run_command(*arguments, "--timeout", 30, check=False)
    timer.join()
    return result


cluster = Cluster(1)
cluster.start_brains()
reload_result = run_during_pause("config", "reload")
drain_result = run_during_pause("brain", "drain", 0)
is_draining = wait_until(lambda: not cluster.is_ready(0), 2)
finish_case(
    reload_result.returncode == drain_result.returncode == 0,
    f"reload had {summarize_command(reload_result)}; drain had "
    f"{summarize_command(drain_result)}; is_draining={is_draining}",
)
