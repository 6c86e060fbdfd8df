#!/usr/bin/python3
"""Serves the model of an Isaac-GR00T policy server (ZeroMQ), with one call for each batch."""

from typing import Any

import msgpack_numpy
import numpy as np
import zmq
from numpy.typing import NDArray

from fleetbrain.policy import Batch
from model_bridge import create_parser, get_prompt, select_server, serve_actions, stack_positions


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--group", nargs="+", action="append", required=True,
                        metavar=("KEY", "JOINT"), help="a state and action key, and its joints")
    parser.add_argument("--language-key", default="annotation.human.task_description")
    arguments = parser.parse_args()
    groups = {key: joint_names for key, *joint_names in arguments.group}
    # The brain replaces a worker that exceeds its batch timeout, and the socket with it.
    socket = zmq.Context().socket(zmq.REQ)
    socket.connect(select_server(arguments))

    def request_actions(batch: Batch) -> NDArray[Any]:
        # The second dimension is time, and holds the present alone.
        observation = {
            "video": {name: batch.stack_tensor(name)[:, None] for name, _, _ in arguments.camera},
            "state": {key: stack_positions(batch, names)[:, None] for key, names in groups.items()},
            "language": {arguments.language_key:
                         [[get_prompt(entry, arguments.prompt)] for entry in batch]}}
        socket.send(msgpack_numpy.packb(
            {"endpoint": "get_action", "data": {"observation": observation, "options": None}}))
        reply = msgpack_numpy.unpackb(socket.recv(), raw=False)
        if isinstance(reply, dict):
            raise RuntimeError(f"the server failed: {reply.get('error')}")
        return np.concatenate([reply[0][key] for key in groups], axis=2)

    serve_actions(arguments, [name for names in groups.values() for name in names], request_actions)


if __name__ == "__main__":
    main()
