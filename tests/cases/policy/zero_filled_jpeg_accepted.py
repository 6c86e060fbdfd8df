"""A frame that libjpeg reports as corrupt must not reach the policy with wrong pixels.

POL-16. Each frame of a C++ arm is a JPEG file that is cut off, in a zeroed buffer of 64 KiB that
ends with an end marker. A frame is either refused, or has the new frame's pixels.
Needs python3-pil and g++. Control input: complete frames.
"""

import io
import subprocess

import numpy as np
from arm_harness import BUILD_DIRECTORY, IS_CONTROL, SHOULDER, Cluster, finish_case
from jpeg_harness import ARM_SOURCE, build_jpeg_arm
from PIL import Image

POLICY = """
def compute_chunks(batch):
    for entry in batch:
        if "wrist" in entry.tensors and not os.path.exists(f"image-{entry.robot_id}.npy"):
            np.save(f"image-{entry.robot_id}.npy", entry.tensors["wrist"])
    return [plan_motion(entry, np.zeros(1)) for entry in batch]

serve_policy(compute_chunks)
"""


def build_arm(directory):
    """Without a complete build tree, it uses the SDK that is installed under CMAKE_PREFIX_PATH."""
    if (BUILD_DIRECTORY / "build.ninja").exists():
        return build_jpeg_arm(BUILD_DIRECTORY, directory, [SHOULDER], (240, 320, 3))
    (directory / "arm.cpp").write_text(
        ARM_SOURCE.replace("IMAGE_SHAPE", "240, 320, 3").replace(
            "ARM_JOINTS", '{"shoulder", JointType::kRevolute, %s, %s, %s, %s}' % SHOULDER[2:]
        )
    )
    (directory / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(arm CXX)\nfind_package(fleetbrain"
        " REQUIRED)\nadd_executable(arm arm.cpp)\ntarget_link_libraries(arm fleetbrain::robot)\n"
    )
    for arguments in (["-B", "build"], ["--build", "build"]):
        subprocess.run(["cmake", *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    return directory / "build/arm"


def encode_frame(item_column, noise_level):
    """Returns a 320 x 240 JPEG file of a red item on a textured table."""
    pixels = (
        np.random.default_rng(item_column).normal(110, noise_level, (240, 320, 1)).repeat(3, axis=2)
    )
    pixels[160:200, item_column - 20:item_column + 20] = (230, 20, 20)
    output = io.BytesIO()
    Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(
        output, "JPEG", quality=80, subsampling=1
    )
    return output.getvalue()


def locate_item(image):
    """Returns the median (row, column) of the 1,600 reddest pixels."""
    indices = np.argsort(image[..., 0].astype(int) - image[..., 1], axis=None)[-1600:]
    return tuple(int(np.median(values)) for values in np.unravel_index(indices, image.shape[:2]))


def send_frame(robot_id, jpeg):
    """Returns the image for which the arm got chunks, or None."""
    directory = cluster.directory
    cluster.run_command("robot", "enroll", "main", robot_id, "--output-directory", directory)
    (directory / "frame.jpg").write_bytes(jpeg)
    output = subprocess.check_output(
        [
            program_path,
            f"main-{robot_id}.toml",
            directory / f"journal-{robot_id}",
            "frame.jpg",
            "2",
        ],
        cwd=directory,
        text=True,
        timeout=20,
    )
    assert output.strip() != "0", "the arm got neither a chunk nor a refusal"
    return np.load(directory / f"image-{robot_id}.npy") if int(output.split()[0]) else None


new_frame = encode_frame(260, 10)
expected_image = np.asarray(Image.open(io.BytesIO(new_frame)))
sizes = [len(new_frame) * tenth // 10 for tenth in range(1, 7)]
with Cluster([SHOULDER], POLICY) as cluster:
    program_path = build_arm(cluster.directory)
    assert np.array_equal(
        send_frame(0, new_frame), expected_image
    ), "the complete frame has other pixels"
    images = [
        send_frame(
            1 + index,
            new_frame if IS_CONTROL else new_frame[:size].ljust(1 << 16, b"\0") + b"\xff\xd9",
        )
        for index, size in enumerate(sizes)
    ]
wrong_images = [
    image for image in images if image is not None and not np.array_equal(image, expected_image)
]
finish_case(
    not wrong_images,
    f"{len(wrong_images)} of {len(sizes)} frames gave chunks for wrong pixels: the item is at"
    f" {locate_item(expected_image)}, and the policy saw it at"
    f" {list(map(locate_item, wrong_images))}",
)
