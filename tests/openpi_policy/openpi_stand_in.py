"""A server that speaks openpi's protocol, with a model whose behaviour the prompt chooses.

Usage: openpi_stand_in.py [HOST PORT]
Without arguments it takes a free loopback port, and writes it as five digits to descriptor 3.
"""

import asyncio
import os
import sys
import time
import traceback
from typing import Any

import msgpack  # type: ignore
import numpy as np
from websockets.exceptions import ConnectionClosed
from websockets.legacy.server import WebSocketServerProtocol, serve

ROW_COUNT = 16
SLOW_CALL_S = 1.5


class StandInModel:
    def infer(self, observation: dict[str, Any]) -> dict[str, Any]:
        """Row i is the state plus (i + 1) times the last pixel / 100, and one extra column."""
        prompt, state = observation["prompt"], observation["state"]
        image = observation["images"]["wrist"]
        assert state.dtype == np.float32 and image.dtype == np.uint8 and image.ndim == 3
        if prompt == "raise":
            raise RuntimeError("out of accelerator memory")
        if prompt == "slow":
            time.sleep(SLOW_CALL_S)
        ramp = np.arange(1, ROW_COUNT + 1)[:, None] * float(image[-1, -1, -1]) / 100
        actions = np.append(state, 99) + ramp
        variants = {"float32": actions.astype(np.float32), "narrow": actions[:, :1],
                    "short": actions[:1], "flat": actions[0], "integer": actions.astype(np.int32)}
        return {"state": state, "actions": variants.get(prompt, actions),
                "policy_timing": {"infer_ms": np.float32(1.5)}}


def encode_array(value: Any) -> dict[bytes, Any]:
    if isinstance(value, np.generic):
        return {b"__npgeneric__": True, b"data": value.item(), b"dtype": value.dtype.str}
    return {b"__ndarray__": True, b"data": value.tobytes(), b"dtype": value.dtype.str,
            b"shape": value.shape}


def decode_array(value: dict[Any, Any]) -> Any:
    if b"__ndarray__" not in value:
        return value
    return np.frombuffer(value[b"data"], value[b"dtype"]).reshape(value[b"shape"])


async def handle_connection(connection: WebSocketServerProtocol) -> None:
    try:
        await connection.send(msgpack.packb({}))
        async for message in connection:
            result = StandInModel().infer(msgpack.unpackb(message, object_hook=decode_array))
            await connection.send(msgpack.packb(result, default=encode_array))
    except ConnectionClosed:
        pass
    except Exception:
        await connection.send(traceback.format_exc())
        await connection.close(1011)


async def run_server() -> None:
    host, port = sys.argv[1:] or ("127.0.0.1", "0")
    async with serve(handle_connection, host, int(port), compression=None, max_size=None) as server:
        if port == "0":
            os.write(3, b"%05d" % next(iter(server.sockets)).getsockname()[1])
        await asyncio.Future()


if __name__ == "__main__":
    asyncio.run(run_server())
