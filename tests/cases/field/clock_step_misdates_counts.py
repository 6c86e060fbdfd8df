"""Picks are counted in the hour and on the day of their `saved_at`, also after a clock has been
corrected (TASK-22, MON-2).

The hosts boot at 19:00 in Tokyo with their hardware clocks in local time, and so 9 hours ahead. One
task is submitted before NTP steps the clocks back. The picks that follow have a correct `saved_at`,
so they must be in that hour of the status, and on that day of the counts. Needs g++.

Control: the clocks are correct from the start.
"""

import os
import subprocess
import time
from datetime import datetime, timedelta, timezone

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster

# The wall clock's offset in seconds is the size of the file OFFSET_PATH.
CLOCK_LIBRARY_SOURCE = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (struct stat status; result == 0 && clock_id == CLOCK_REALTIME && stat(OFFSET_PATH,
      &status) == 0) {
    time->tv_sec += status.st_size;
  }
  return result;
}
"""
TOKYO_OFFSET = timedelta(hours=9)
PICK_COUNT = 20

cluster = Cluster(3)
library_path, offset_path = (
    cluster.directory / "clock_offset.so",
    cluster.directory / "clock_offset",
)
subprocess.run(
    [
        "g++",
        "-std=c++17",
        "-shared",
        "-fPIC",
        f'-DOFFSET_PATH="{offset_path}"',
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
correct_offset_s = (10 * 3600 + 60 - int(time.time())) % 86400  # The correct time is 10:01 UTC.
offset_path.touch()
os.truncate(offset_path, correct_offset_s + (0 if IS_CONTROL else TOKYO_OFFSET.seconds))
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id, launcher=("env", f"LD_PRELOAD={library_path}"))
cluster.start_brains()
cluster.submit_tasks("early", 1, robot=99)
os.truncate(offset_path, correct_offset_s)

cluster.start_arm(
    0,
    """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            assert runtime.use_permit() and runtime.report_outcome(PickOutcome.PICKED)
""",
)
cluster.wait_for_picks(cluster.submit_tasks("task", PICK_COUNT))
save_times = [datetime.fromisoformat(pick["saved_at"]) for pick in cluster.read_picks()]
require_condition(
    {save_time.hour for save_time in save_times} == {10},
    "not every saved_at is in the hour 10:00 UTC",
)
local_day = save_times[0].astimezone(timezone(TOKYO_OFFSET)).date().isoformat()
days = cluster.call_api("GET", f"{SITE_PATH}/counts?time_zone=Asia/Tokyo")["days"]
day_counts = {day["day"]: day["picked"] for day in days if day["picked"]}
hour_count = sum(
    hour["picked"] for hour in cluster.call_api("GET", f"{SITE_PATH}/status?history=1")["hours"]
)
finish_case(
    day_counts == {local_day: PICK_COUNT} and hour_count == PICK_COUNT,
    f"{PICK_COUNT} picks were saved on {local_day} in Tokyo; the counts give {day_counts}, with"
    f" approximate={any(day.get('approximate') for day in days)}; the status's 24 hours have"
    f" {hour_count} picks",
)
