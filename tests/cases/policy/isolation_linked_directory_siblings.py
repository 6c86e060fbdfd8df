"""With --isolate-policy, a worker must not read or write secrets.old or another brain's data
directory beside its own.

SEC-13. Here `secrets` and `data/0` are symbolic links to another volume; `secrets.old` and the
stopped brain's `data/1` are beside those links. Control input: `secrets` and `data/0` are plain
directories.
"""

import re
import shutil

from arm_harness import IS_CONTROL, SHOULDER, Cluster, finish_case, wait_until

PATHS = [
    "secrets/cluster.key",
    "secrets.old/cluster.key",
    "secrets.old/admin.token",
    "data/1/brain_id",
]
POLICY = f"""
def can_open(path):
    try:
        open(path, "r+b").close()
        return True
    except OSError:
        return False

print("accessible=<" + " ".join(filter(can_open, {PATHS})) + ">", flush=True)
serve_policy(lambda batch: [plan_motion(entry, np.zeros(1)) for entry in batch])
"""

cluster = Cluster([SHOULDER], POLICY, brain_arguments=["--isolate-policy"], must_be_ready=False)
directory = cluster.directory
shutil.copytree(directory / "secrets", directory / "secrets.old")
shutil.copytree(directory / "data/0", directory / "data/1")
assert all((directory / path).is_file() for path in PATHS), f"one of {PATHS} does not exist"
if not IS_CONTROL:
    for name, volume in (("secrets", "encrypted_volume"), ("data/0", "fast_disk")):
        (directory / volume).mkdir()
        (directory / name).symlink_to((directory / name).rename(directory / volume / "fleetbrain"))
with cluster:
    reports = wait_until(
        lambda: re.findall(r"accessible=<(.*?)>", cluster.log_path.read_text()), 15
    )
    assert reports or not cluster.is_ready(), "the brain is ready, but its worker printed no report"
accessible_paths = sorted({path for report in reports for path in report.split()})
finish_case(
    not accessible_paths,
    f"the isolated worker opened {accessible_paths} for reading and writing "
    f"({len(reports)} reports)",
)
