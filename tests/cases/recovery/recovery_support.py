"""Shared by the recovery cases: suction arms that record each pick, clock offsets and checklist
steps.
"""

import os
import subprocess
from collections import Counter

from case_harness import require_condition, set_case_timeout, wait_until
from cluster_harness import SITE, SITE_PATH

set_case_timeout(170)

DAY_S = 86400

# Appends the task's id to executed_picks.txt each time that it uses a permit.
SUCTION_ARM = """
    with open_runtime() as runtime:
        while True:
            task = wait_for_permit(runtime)
            if runtime.use_permit():
                with open("executed_picks.txt", "a") as record_file:
                    record_file.write(f"{task.id}\\n")
                runtime.report_outcome(PickOutcome.PICKED)
"""

CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) {
    time->tv_sec += CLOCK_OFFSET_S;
  }
  return result;
}
"""


def create_clock_launcher(cluster, offset_s):
    """Returns a command prefix that adds `offset_s` to a program's wall clock."""
    library_path = cluster.directory / f"clock_offset_{offset_s}.so"
    if not library_path.exists():
        subprocess.run(
            [
                "g++",
                "-shared",
                "-fPIC",
                f"-DCLOCK_OFFSET_S={offset_s}",
                "-x",
                "c++",
                "-",
                "-o",
                library_path,
            ],
            input=CLOCK_LIBRARY_SOURCE,
            text=True,
            check=True,
        )
    return "env", f"LD_PRELOAD={library_path}"


def advance_clocks(cluster, offset_s):
    """Restarts the brains. They and every later process have a wall clock that is `offset_s`
    ahead."""
    os.environ["LD_PRELOAD"] = create_clock_launcher(cluster, offset_s)[1].partition("=")[2]
    cluster.kill_brains()
    cluster.start_brains()


def add_task_settings(cluster, **settings):
    """Adds keys that `fleetbrain init` omits to the table [tasks]."""
    lines = "".join(f"{key} = {value}\n" for key, value in settings.items())
    text = cluster.config_path.read_text()
    require_condition("[tasks]\n" in text, "fleetbrain.toml has no table [tasks]")
    cluster.config_path.write_text(text.replace("[tasks]\n", f"[tasks]\n{lines}"))


def start_suction_arms(cluster, *robot_ids):
    for robot_id in robot_ids:
        cluster.start_arm(robot_id, SUCTION_ARM)


def pick_once_with_each_arm(cluster, prefix):
    for robot_id in cluster.arms:
        cluster.wait_for_picks(cluster.submit_tasks(f"{prefix}-{robot_id}", 1, robot=robot_id))


def count_executions(cluster):
    """Returns the number of used permits for each task id."""
    path = cluster.directory / "executed_picks.txt"
    return Counter(path.read_text().split() if path.exists() else [])


def list_repeated_tasks(cluster):
    return sorted(task_id for task_id, count in count_executions(cluster).items() if count > 1)


def read_site_status(cluster):
    return cluster.call_api("GET", f"{SITE_PATH}/status")


def wait_for_reports(cluster):
    require_condition(
        wait_until(lambda: read_site_status(cluster)["unreported_robots"] == 0, 20, 0.2),
        "unreported_robots did not reach 0 within 20 s",
    )


def resume_site(cluster):
    """Steps 4 and 7 of the recovery checklist, with a complete report from every arm."""
    wait_for_reports(cluster)
    cluster.run_command("ledger", "resume", SITE)


def restore_backup(cluster, backup_path):
    cluster.kill_brains()
    for brain_id in cluster.brain_ids:
        cluster.run_command(*cluster.prepare_restore(backup_path, brain_id))
    cluster.start_brains()
