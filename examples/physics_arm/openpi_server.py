"""Serves the sorting policy over openpi's protocol, which has no committed motion and no permit.

The prompt is the item's position in JSON.
"""

import asyncio
import contextlib
import time
from multiprocessing.connection import Connection
from typing import Any

import msgpack
import numpy as np
from websockets.exceptions import ConnectionClosed
from websockets.legacy.server import WebSocketServerProtocol, serve

from fleetbrain.policy import Task
from sorting_policy import SortingPolicy

IDLE_PROMPT = "idle"
ROW_COUNT = 20


def decode_array(value: dict[Any, Any]) -> Any:
    is_array = b"__ndarray__" in value
    return np.ndarray(value[b"shape"], value[b"dtype"], value[b"data"]) if is_array else value


def compute_reply(policy: SortingPolicy, message: str | bytes) -> bytes:
    inputs = msgpack.unpackb(message, object_hook=decode_array)
    prompt = inputs["prompt"]
    task = None if prompt == IDLE_PROMPT else Task("", f'{{"item": {prompt}}}', has_permit=True)
    actions = policy.compute_actions(inputs, task, inputs["state"], ROW_COUNT)
    return bytes(msgpack.packb({"actions": {
        b"__ndarray__": True, b"data": actions.tobytes(), b"dtype": "<f8",
        b"shape": actions.shape}}))


def serve_openpi(control: Connection, host: str, ports: range, inference_time_s: float) -> None:
    """Each port stands for one accelerator. Sends None to `control` once all are listening."""
    policy = SortingPolicy()

    async def handle_connection(connection: WebSocketServerProtocol) -> None:
        with contextlib.suppress(ConnectionClosed):
            await connection.send(msgpack.packb({}))
            async for message in connection:
                end_time_s = time.monotonic() + inference_time_s
                reply = compute_reply(policy, message)
                await asyncio.sleep(end_time_s - time.monotonic())
                await connection.send(reply)

    async def run_servers() -> None:
        for port in ports:
            await serve(handle_connection, host, port, compression=None, max_size=None)
        control.send(None)
        await asyncio.Future()

    asyncio.run(run_servers())
