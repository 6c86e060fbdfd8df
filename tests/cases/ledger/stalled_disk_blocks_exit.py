"""A brain must exit within drain_timeout_s, and at once after a second signal (OPS-19).

The site is idle, and each sync of one follower takes 60 s. The brain is unready, and `brain
check-restart` approves its restart. It gets SIGTERM, and a second one 3 s after drain_timeout_s=5.
Control input: the disk works.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from ledger_support import FaultCluster

cluster = FaultCluster(3, settings={"drain_timeout_s": 5})
cluster.enable_disk_faults()
cluster.start_brains()
brain_id = cluster.get_follower_id()
cluster.set_disk_fault(brain_id, sync_delay_ms=0 if IS_CONTROL else 60000)
time.sleep(5)
cluster.run_command("brain", "check-restart", brain_id)
process = cluster.brains[brain_id]
process.terminate()
has_exited_in_time = wait_until(lambda: process.poll() is not None, 8)
process.terminate()
has_exited = wait_until(lambda: process.poll() is not None, 5)
finish_case(
    has_exited_in_time,
    f"exited within 8 s of SIGTERM: {has_exited_in_time}; within 5 s of a second one: {has_exited}",
)
