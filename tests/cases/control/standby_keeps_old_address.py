"""An arm must fail over to its standby after that brain's address has been changed as
docs/operations/operations.md says.

OPS-27: changing a brain's address works while the fleet runs. CTL-1, CTL-5, CTL-6 and P4: a robot
whose owner fails moves to its standby, without a quorum too, and is under cloud control within 2 s.
Brain 1 of two gets another robot_address, is restarted, and the configuration is reloaded. 10 s
later brain 0 crashes. Control input: brain 1 is restarted on the same address.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks

cluster = create_gantry_cluster(2, 0.02)
cluster.start_brains()
arms = [GantryArm(cluster, robot_id) for robot_id in range(4)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(2)
require_condition(
    any(arm.runtime.get_status().standby_id == 1 for arm in arms), "brain 1 is no arm's standby"
)

if not IS_CONTROL:
    address = f'robot_address = "127.0.0.1:{cluster.base_port + 3}"'
    text = cluster.config_path.read_text()
    require_condition(address in text, f"fleetbrain.toml lacks {address}")
    cluster.config_path.write_text(text.replace(address, address.replace("127.0.0.1", "127.0.0.2")))
process = cluster.brains.pop(1)
process.terminate()
require_condition(process.wait() == 0, "brain 1 did not exit with status 0")
cluster.start_brains()
cluster.run_command("config", "reload")
time.sleep(10)
wait_for_chunks(arms)

owned_arms = [arm for arm in arms if arm.runtime.get_status().owner_id == 0]
crash_time = time.monotonic()
cluster.kill_brains(0)
time.sleep(15)
stopped_arms = [arm for arm in arms if arm.get_fallback_fraction(crash_time + 2) > 0.5]
for arm in arms:
    print(arm.describe_status())
finish_case(
    not stopped_arms,
    f"{len(stopped_arms)} of the {len(owned_arms)} arms of brain 0 were in fallback from 2 s "
    "to 15 s after its crash, while their standby was running",
)
