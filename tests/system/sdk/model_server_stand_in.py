"""Stands in for a model server, with the networks of examples/learned_policy as its model.

Usage: model_server_stand_in.py gr00t|actions_api HOST PORT WEIGHTS_FILE

Like a vision model, it knows nothing of the committed motion or the permit. The bytes of its image
are the scene and the joint velocities. It validates each request as the real server does.
"""

import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import msgpack
import msgpack_numpy
import numpy as np
import zmq
from numpy.typing import NDArray

from arm_model import ArmModel
from fleetbrain.policy import Observation, Task
from learned_policy import compute_chunks

PROMPT = "sort the box"


def compute_actions(model: ArmModel, images: NDArray[Any], positions: NDArray[Any],
                    prompts: list[str]) -> NDArray[np.float32]:
    assert images.dtype == np.uint8 and images.shape == (len(prompts), 1, 20, 3), images.shape
    assert positions.dtype == np.float32 and positions.shape == (len(prompts), 6), positions.shape
    assert all(prompt == PROMPT for prompt in prompts), f"unknown prompt in {prompts}"
    values = images.reshape(len(images), -1).view("<f4")
    batch = [Observation(0, 0, (), start, row[8:14], {"scene": row[:8]}, Task("", "", True), 0, 1,
                         0, start[None], row[None, 8:14]) for row, start in zip(values, positions)]
    return np.array([np.asarray(chunk.positions)[1:] for chunk in compute_chunks(model, batch)],
                    np.float32)


def serve_gr00t(model: ArmModel, host: str, port: int) -> None:
    socket = zmq.Context().socket(zmq.REP)
    socket.bind(f"tcp://{host}:{port}")
    while True:
        request = msgpack_numpy.unpackb(socket.recv(), raw=False)
        try:
            assert request["endpoint"] == "get_action"
            observation = request["data"]["observation"]
            video, state = observation["video"]["main_images"], observation["state"]
            assert video.shape[1] == state["arm"].shape[1] == state["gripper"].shape[1] == 1
            actions = compute_actions(
                model, video[:, 0], np.concatenate([state["arm"], state["gripper"]], axis=2)[:, 0],
                [text for [text] in observation["language"]["annotation.human.task_description"]])
            reply: Any = [{"gripper": actions[..., 5:], "arm": actions[..., :5]}, {}]
        except Exception as error:
            reply = {"error": str(error)}
        socket.send(msgpack_numpy.packb(reply))


def restore_array(value: dict[Any, Any]) -> Any:
    if b"__ndarray__" not in value:
        return value
    return np.ndarray(value[b"shape"], value[b"dtype"], value[b"data"])


def serve_actions_api(model: ArmModel, host: str, port: int) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = msgpack.unpackb(self.rfile.read(int(self.headers["Content-Length"])),
                                      object_hook=restore_array)
            try:
                assert self.path == "/v1/actions/generations" and request["model"] == "toy"
                assert self.headers["Content-Type"] == "application/msgpack"
                observation = request["observation"]
                assert request["metadata"]["batch_size"] == len(observation["states"])
                actions = compute_actions(model, observation["main_images"], observation["states"],
                                          observation["task_descriptions"])
                status, body = 200, msgpack.packb({"actions": {
                    b"__ndarray__": True, b"data": actions.tobytes(), b"dtype": "<f4",
                    b"shape": actions.shape}})
            except Exception as error:
                status, body = 422, str(error).encode()
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    HTTPServer((host, port), Handler).serve_forever()


if __name__ == "__main__":
    serve = {"gr00t": serve_gr00t, "actions_api": serve_actions_api}[sys.argv[1]]
    serve(ArmModel.load_weights(Path(sys.argv[4])), sys.argv[2], int(sys.argv[3]))
