#!/usr/bin/python3
"""Serves the model behind POST /v1/actions/generations, with one request for each batch.

The body is the batched one of PhyAI's gateway and RLinf. Its cameras are main_images and
wrist_images.
"""

import urllib.error
import urllib.request
from typing import Any

import msgpack
import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import Batch
from model_bridge import create_parser, get_prompt, select_server, serve_actions, stack_positions


def encode_array(array: NDArray[Any]) -> dict[bytes, Any]:
    return {b"__ndarray__": True, b"data": array.tobytes(), b"dtype": array.dtype.str,
            b"shape": array.shape}


def decode_array(fields: dict[bytes, Any]) -> NDArray[Any]:
    return np.frombuffer(fields[b"data"], fields[b"dtype"]).reshape(fields[b"shape"])


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", required=True, help="the server's name for the model")
    parser.add_argument("--joints", nargs="+", required=True,
                        help="the joints of the states and the actions, in order")
    arguments = parser.parse_args()
    url = select_server(arguments).rstrip("/") + "/v1/actions/generations"

    def request_actions(batch: Batch) -> NDArray[Any]:
        observation = {
            **{name: batch.stack_tensor(name) for name, _, _ in arguments.camera},
            "states": stack_positions(batch, arguments.joints),
            "task_descriptions": [get_prompt(entry, arguments.prompt) for entry in batch]}
        body = msgpack.packb({"model": arguments.model, "observation": observation,
                              "metadata": {"batch_size": len(batch)}}, default=encode_array)
        try:
            with urllib.request.urlopen(urllib.request.Request(
                    url, body, {"Content-Type": "application/msgpack"})) as response:
                return decode_array(msgpack.unpackb(response.read())["actions"])
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"status {error.code}: {error.read()!r}") from error

    serve_actions(arguments, arguments.joints, request_actions)


if __name__ == "__main__":
    main()
