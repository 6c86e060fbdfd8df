"""An arm that allows video, while its brain is upgraded from the last release."""

import signal
from collections.abc import Callable

from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from releases import PREVIOUS_RELEASE
from video_cluster import check_policy_images, configure_video_policy, run_video_arm


def test_only_a_current_brain_gets_video(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1, binary_directory=PREVIOUS_RELEASE.binary_directory)
    configure_video_policy(cluster)
    cluster.bootstrap_brains()

    def start_brain() -> None:
        cluster.start_brain(0, {"PYTHONPATH": str(cluster.binary_directory.parent / "python")})
        cluster.wait_until_ready()

    start_brain()
    with run_video_arm(cluster, 0) as log_path:
        wait_until(lambda: len(log_path.read_text().split()) >= 10)
        assert set(log_path.read_text().split()) == {"JPEG"}
        cluster.stop_brain(0, signal.SIGTERM)
        cluster.binary_directory = BINARY_DIRECTORY
        start_brain()
        wait_until(lambda: log_path.read_text().split()[-10:] == ["INTER_FRAME"] * 10)
    check_policy_images(cluster, min_input_count=20)
