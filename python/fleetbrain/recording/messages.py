"""The messages of a recording, decoded with the schemas that the file embeds."""

import functools
from collections.abc import Container, Iterator
from os import PathLike
from typing import Any, NamedTuple

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from fleetbrain.recording import mcap

FORMAT_VERSION = "1"
IMAGE_TOPIC_PREFIX = "/images/"

FilePath = str | PathLike[str]


class Message(NamedTuple):
    """`time_ns` is Unix time, and `body` is a Protobuf message."""

    topic: str
    time_ns: int
    body: Any


@functools.lru_cache(maxsize=64)
def create_message_class(schema: mcap.Schema) -> Any:
    pool = descriptor_pool.DescriptorPool()
    for file in descriptor_pb2.FileDescriptorSet.FromString(schema.data).file:
        pool.Add(file)
    # Protobuf 4.22 added the first function, and 6.30 removed the second.
    get_class = (getattr(message_factory, "GetMessageClass", None)
                 or message_factory.MessageFactory(pool).GetPrototype)
    return get_class(pool.FindMessageTypeByName(schema.name))


def read_metadata(path: FilePath) -> dict[str, str]:
    """Returns the trigger and, for a pick, its task and outcome. Raises RecordingError."""
    with open(path, "rb") as file:
        metadata = mcap.read_metadata(file, "fleetbrain")
    if (version := metadata.get("format_version")) != FORMAT_VERSION:
        raise mcap.RecordingError(
            f"the recording has format_version={version}, expected {FORMAT_VERSION}")
    return metadata


def read_messages(path: FilePath, topics: Container[str] | None = None) -> Iterator[Message]:
    """Yields the messages of `topics`, or all. Images are returned within their requests, and
    previews are omitted.

    Raises RecordingError once it reaches a part of the file that is corrupt.
    """
    read_metadata(path)
    images: dict[bytes, bytes] = {}
    with open(path, "rb") as file:
        for topic, schema, time_ns, data in mcap.read_messages(file):
            is_image = topic.startswith(IMAGE_TOPIC_PREFIX)
            if (topics is not None and ("/requests" if is_image else topic) not in topics
                    or is_image and topic.endswith("/preview")):
                continue
            body = create_message_class(schema).FromString(data)
            if is_image:
                images[body.frame_id.encode()] = body.data
                continue
            for tensor in body.tensors if topic == "/requests" else ():
                if tensor.name in images:
                    tensor.data = images.pop(tensor.name)
            yield Message(topic, time_ns, body)
