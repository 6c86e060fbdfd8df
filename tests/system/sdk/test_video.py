"""Images that the runtime sends as video, through loss and the death of a brain."""

import pickle
from collections import Counter

import numpy as np
import pytest

from arm_driver import run_until, start_runtime, submit_task
from fleetbrain.robot import ImageEncoding, JpegOptions, VideoOptions
from local_cluster import LocalCluster, wait_until
from robot_link import start_link
from test_images import IMAGES, MASK, OWN_JPEG, ImageArm, configure_image_policy
from test_policy_adapters import CameraArm, ClusterFactory, Process, openpi_cluster  # noqa: F401
from video_arm import BUDGET_BYTES, VIDEO_OPTIONS, VideoArm
from video_cluster import check_policy_images, configure_video_policy, run_video_arm


def create_video_cluster(create_cluster: ClusterFactory, brain_count: int) -> LocalCluster:
    cluster = create_cluster(brain_count=brain_count)
    configure_video_policy(cluster)
    cluster.bootstrap_brains()
    return cluster


def run_for_chunks(arm: VideoArm, chunk_count: int) -> None:
    end_count = arm.runtime.get_status().counters.accepted_chunk_count + chunk_count
    run_until(arm, lambda _: arm.runtime.get_status().counters.accepted_chunk_count >= end_count)


def run_until_inter_frame(arm: VideoArm) -> None:
    run_until(arm, lambda _: arm.requests and arm.requests[-1][0] == ImageEncoding.INTER_FRAME)


def test_loss_costs_no_key_frame_and_a_failover_only_a_few(create_cluster: ClusterFactory) -> None:
    cluster = create_video_cluster(create_cluster, brain_count=3)
    with start_link(cluster, round_trip_s=0.02, loss_probability=0.1):
        cluster.start_brains()
        with start_runtime(cluster, observation_bytes=BUDGET_BYTES, video=VIDEO_OPTIONS) as runtime:
            arm = VideoArm(runtime)
            # A busy host can cause further changes of owner, each of which needs key frames.
            for _ in range(10):
                run_until_inter_frame(arm)
                first_index, status = len(arm.requests), runtime.get_status()
                run_for_chunks(arm, 30)
                if runtime.get_status().epoch == status.epoch:
                    break
            assert {encoding for encoding, _ in arm.requests[first_index:]} == {
                ImageEncoding.INTER_FRAME}
            first_index = len(arm.requests)
            cluster.stop_brain(status.owner_id)
            run_until(arm, lambda output: output.epoch > status.epoch)
            run_for_chunks(arm, 20)
    counts = Counter(encoding for encoding, _ in arm.requests[first_index:])
    assert 0 < counts[ImageEncoding.KEY_FRAME] < counts[ImageEncoding.INTER_FRAME]
    sizes = [size for encoding, size in arm.requests if encoding != ImageEncoding.JPEG]
    assert max(sizes) <= BUDGET_BYTES and np.median(sizes) < BUDGET_BYTES / 4
    check_policy_images(cluster, min_input_count=50)


def test_restarted_brain_gets_a_key_frame(create_cluster: ClusterFactory) -> None:
    cluster = create_video_cluster(create_cluster, brain_count=1)
    cluster.start_brains()
    with start_runtime(cluster, observation_bytes=BUDGET_BYTES, video=VIDEO_OPTIONS) as runtime:
        arm = VideoArm(runtime)
        for _ in range(2):
            run_until_inter_frame(arm)
            cluster.stop_brain(0)
            first_index = len(arm.requests)
            cluster.start_brain(0)
            run_for_chunks(arm, 10)
            assert ImageEncoding.KEY_FRAME in dict(arm.requests[first_index:])
        run_until_inter_frame(arm)
    check_policy_images(cluster, min_input_count=20)


def test_two_robots_share_the_decoders(create_cluster: ClusterFactory) -> None:
    cluster = create_video_cluster(create_cluster, brain_count=1)
    cluster.start_brains()
    with run_video_arm(cluster, 0) as first_log, run_video_arm(cluster, 1) as second_log:
        wait_until(lambda: all(log.read_text().count("INTER_FRAME") >= 20
                               for log in (first_log, second_log)))
    check_policy_images(cluster, min_input_count=40)
    assert "refused" not in cluster.get_log_path(0).read_text()


def test_python_policy_receives_every_layout_as_an_array(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(brain_count=1)
    tensors_path = configure_image_policy(cluster)
    cluster.start_brains()
    with pytest.raises(ValueError, match="jpeg and video both name tensors"):
        start_runtime(cluster, jpeg=JpegOptions(["hwc"]), video=VideoOptions(["chw"]))
    with start_runtime(cluster, video=VideoOptions(list(IMAGES))) as runtime:
        arm = ImageArm(runtime)
        run_until(arm, lambda _: runtime.get_status().image_encoding == ImageEncoding.INTER_FRAME)
        tensors_path.unlink(missing_ok=True)
        run_until(arm, lambda _: tensors_path.exists())
    tensors = pickle.loads(tensors_path.read_bytes())
    assert tensors["own"] == OWN_JPEG and np.array_equal(tensors["mask"], MASK)
    for name, image in IMAGES.items():
        assert (tensors[name].shape, tensors[name].dtype) == (image.shape, np.uint8)
        assert np.abs(tensors[name] - image.astype(int)).mean() < 3


def test_openpi_server_receives_an_array_from_video(
        openpi_cluster: tuple[LocalCluster, list[Process]]) -> None:  # noqa: F811
    cluster, _ = openpi_cluster
    with start_runtime(cluster, video=VideoOptions(["camera"], max_quality=100)) as runtime:
        arm = CameraArm(runtime)
        submit_task(cluster, "t1", {"prompt": "pick up the cup"})
        run_until(arm, lambda _: runtime.get_status().image_encoding == ImageEncoding.INTER_FRAME)
        start_position = arm.positions[0]
        run_until(arm, lambda tick: tick.positions[0] > start_position + 0.1)
