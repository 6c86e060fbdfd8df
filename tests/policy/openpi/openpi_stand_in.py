"""A server that speaks openpi's protocol, with a model whose behaviour the prompt chooses.

Usage: openpi_stand_in.py [--sessions KIND] [--gain GAIN] [--secrets-directory PATH] [HOST PORT]
With a secrets directory it uses TLS, and requires API_KEY as a proxy in front of openpi would.
Without a port it takes a free loopback port, and writes it as five digits to descriptor 3.
"""

import argparse
import asyncio
import os
import ssl
import time
import traceback
from http import HTTPStatus
from typing import Any

import msgpack  # type: ignore
import numpy as np
from websockets.datastructures import Headers
from websockets.exceptions import ConnectionClosed
from websockets.legacy.server import WebSocketServerProtocol, serve

ROW_COUNT = 16
SLOW_CALL_S = 1.5
API_KEY = "stand-in-key"


def infer_droid(observation: dict[str, Any]) -> dict[str, Any]:
    shapes = {key.removeprefix("observation/"): value.shape for key, value in observation.items()}
    assert shapes == {
        "joint_position": (7,), "gripper_position": (1,), "exterior_image_1_left": (224, 224, 3),
        "wrist_image_left": (224, 224, 3)}
    assert -1e-3 < observation["observation/gripper_position"][0] <= 1
    return {"actions": np.tile([0.01] * 7 + [0.6], (15, 1))}


def infer_aloha(observation: dict[str, Any]) -> dict[str, Any]:
    assert observation.keys() == {"state", "images"} and observation["state"].shape == (14,)
    assert {key: image.shape for key, image in observation["images"].items()} == dict.fromkeys(
        ["cam_high", "cam_left_wrist", "cam_right_wrist"], (3, 224, 224))
    return {"actions": np.full((50, 14), 0.1)}


class StandInModel:
    is_broken = False
    has_diverged = False
    needs_image = False
    session_kind: str | None = None
    gain = 1.0

    def infer(self, observation: dict[str, Any]) -> dict[str, Any]:
        """Row i is the state plus (i + 1) times the last pixel / 100, and one extra column."""
        prompt = observation.pop("prompt")  # As on a server without --default-prompt.
        if "images" not in observation:
            return infer_droid(observation)
        if "cam_high" in observation["images"]:
            return infer_aloha(observation)
        state = observation["state"]
        image = observation["images"]["wrist"]
        assert state.dtype == np.float32 and image.dtype == np.uint8 and image.ndim == 3
        if prompt == "keep history":
            StandInModel.session_kind = "roboarena"
        StandInModel.is_broken |= prompt == "break"
        if prompt == "raise" or self.is_broken:
            raise RuntimeError("out of accelerator memory")
        if prompt == "slow":
            time.sleep(SLOW_CALL_S)
        ramp = np.arange(1, ROW_COUNT + 1)[:, None] * float(image[-1, -1, -1]) / 100 * self.gain
        actions = np.append(state, 99) + ramp
        StandInModel.has_diverged |= prompt == "diverge"
        StandInModel.needs_image |= prompt == "need image"
        if prompt == "nan" or self.has_diverged or (self.needs_image and not image.any()):
            actions[-1, 0] = np.nan
            return {"actions": actions}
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


class Sessions:
    """The sessions of one connection. The model sees the mean of a session's last two frames.

    "omni" follows vLLM-Omni's entrypoints/openpi/connection.py: the model keeps a history for each
    session_id, which an observation without one continues, and which the connection's first
    observation resets. In "omni-switch", its earlier form, each change of the id resets it too.
    "roboarena" follows DreamZero's own server: it requires `endpoint`, and has one history, which
    a change of the id on any connection resets.
    """

    histories: dict[str, list[Any]] = {}

    def __init__(self, kind: str) -> None:
        self.kind = kind
        self.session_id = "default"
        self.seen_ids: set[str] = set()

    def apply_history(self, observation: dict[str, Any]) -> None:
        session_id = observation.pop("session_id", self.session_id)
        if self.kind == "roboarena":
            assert observation.pop("endpoint") == "infer"
            Sessions.histories = {session_id: self.histories.get(session_id, [])}
        elif session_id not in self.seen_ids or (
                self.kind == "omni-switch" and session_id != self.session_id):
            self.histories[session_id] = []
        self.session_id = session_id
        self.seen_ids.add(session_id)
        frames = [*self.histories[session_id][-1:], observation["images"]["wrist"]]
        self.histories[session_id] = frames
        observation["images"]["wrist"] = np.mean(frames, axis=0).astype(np.uint8)

    def infer(self, observation: dict[str, Any]) -> Any:
        self.apply_history(observation)
        try:
            return StandInModel().infer(observation)["actions"]
        except RuntimeError:
            if self.kind == "roboarena":
                raise
            return {"type": "error", "message": "Internal inference error"}


async def handle_connection(connection: WebSocketServerProtocol) -> None:
    kind = StandInModel.session_kind
    model = Sessions(kind) if kind else StandInModel()
    try:
        await connection.send(msgpack.packb(
            {"image_resolution": [224, 224], "needs_session_id": kind is not None}))
        async for message in connection:
            result = model.infer(msgpack.unpackb(message, object_hook=decode_array))
            await connection.send(msgpack.packb(result, default=encode_array))
    except ConnectionClosed:
        pass
    except Exception:
        await connection.send(traceback.format_exc())
        await connection.close(1011)


async def check_api_key(_path: str, headers: Headers) -> tuple[HTTPStatus, Headers, bytes] | None:
    is_valid = headers.get("Authorization") == f"Api-Key {API_KEY}"
    return None if is_valid else (HTTPStatus.UNAUTHORIZED, Headers(), b"")


def make_tls_options(secrets_directory: str) -> dict[str, Any]:
    """Like a proxy that serves several names, it refuses a client that sends no server name."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{secrets_directory}/tls.crt", f"{secrets_directory}/tls.key")
    context.set_servername_callback(
        lambda _socket, name, _context: None if name else ssl.ALERT_DESCRIPTION_UNRECOGNIZED_NAME)
    return {"ssl": context, "process_request": check_api_key}


async def run_server() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--sessions", choices=["omni", "omni-switch", "roboarena"])
    parser.add_argument("--gain", type=float, default=1.0, help="scales the actions' speed")
    parser.add_argument("--secrets-directory")
    parser.add_argument("host", nargs="?", default="127.0.0.1")
    parser.add_argument("port", nargs="?", type=int, default=0)
    arguments = parser.parse_args()
    StandInModel.session_kind, StandInModel.gain = arguments.sessions, arguments.gain
    options = make_tls_options(arguments.secrets_directory) if arguments.secrets_directory else {}
    async with serve(handle_connection, arguments.host, arguments.port, compression=None,
                     max_size=None, **options) as server:
        if arguments.port == 0:
            os.write(3, b"%05d" % next(iter(server.sockets)).getsockname()[1])
        await asyncio.Future()


if __name__ == "__main__":
    asyncio.run(run_server())
