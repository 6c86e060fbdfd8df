"""An intact journal with two picks since the backup must not be listed as `incomplete_journal`
(OPS-10, docs/design/ledger.md).

That reason means "over 25,000 picks" since the surviving state, or a dropped pick "that the ledger
lacks". This arm has made 25,000 picks in its lifetime, which the case writes into its journal to
save time. The same recent backup is restored twice. Control input: 24,000 earlier picks.
"""

import hashlib
import struct
import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, Cluster
from leads_support import wait_for_any_report
from recovery_support import restore_backup, start_suction_arms


def encode_field(field_number, content):
    return bytes([field_number << 3 | 2, len(content)]) + content


def encode_saved_pick(task_id):
    """Returns a version 2 journal record: attempt 1, KIND_PICKED, saved at pick_count=1 of
    generation 0."""
    outcome = encode_field(1, encode_field(1, task_id.encode()) + b"\x10\x01") + b"\x10\x01"
    body = encode_field(1, outcome) + encode_field(2, b"\x10\x01")
    header = struct.pack("<HH", 2, len(body))
    checksum = hashlib.blake2b(
        struct.pack("<I", 7) + b"journal" + header + body, key=bytes(32), digest_size=32
    )
    return b"FBOJ" + header + checksum.digest()[:8] + body


cluster = Cluster(1)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("first", 5))
time.sleep(1)
cluster.kill_arms()
journal_path = cluster.directory / "journal-0"
old_records = b"".join(
    encode_saved_pick(f"old-{index}") for index in range(24000 if IS_CONTROL else 25000)
)
journal_path.write_bytes(old_records + journal_path.read_bytes())
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("second", 1))
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.wait_for_picks(cluster.submit_tasks("third", 2))

restore_backup(cluster, "north.backup")
require_condition(not wait_for_any_report(cluster), "the arm is listed after the first restore")
time.sleep(2)
restore_backup(cluster, "north.backup")
listed_robots = wait_for_any_report(cluster, 100)
finish_case(
    not listed_robots,
    f"after the second restore of the same backup, the listed robots are {listed_robots}",
)
