"""Reads MCAP files (https://mcap.dev/spec) with uncompressed chunks and a summary."""

import io
import os
import struct
import zlib
from collections.abc import Iterator
from typing import Any, BinaryIO, NamedTuple

MAGIC = b"\x89MCAP0\r\n"
FOOTER, SCHEMA, CHANNEL, MESSAGE, CHUNK = range(0x02, 0x07)
METADATA_INDEX, DATA_END = 0x0D, 0x0F
RECORD_PREFIX = struct.Struct("<BQ")
FOOTER_FORMAT = "BQQQI8s"  # With the trailing magic.


class RecordingError(ValueError):
    """The file is not a complete, intact recording of a supported version."""


class Schema(NamedTuple):
    name: str
    data: bytes


class RawMessage(NamedTuple):
    topic: str
    schema: Schema
    time_ns: int
    data: bytes


class FieldReader:
    """Reads consecutive fields, and never more bytes than the stream has."""

    def __init__(self, source: BinaryIO | bytes, offset: int = 0) -> None:
        self.stream = io.BytesIO(source) if isinstance(source, bytes) else source
        size = self.stream.seek(0, os.SEEK_END)
        self.remaining_size = size - self.stream.seek(min(offset, size))

    def read_bytes(self, size: int) -> bytes:
        if not 0 <= size <= self.remaining_size:
            raise RecordingError(f"a field has {size} bytes, and only {self.remaining_size} remain")
        self.remaining_size -= size
        return self.stream.read(size)

    def read_fields(self, field_format: str) -> tuple[Any, ...]:
        field_format = "<" + field_format
        return struct.unpack(field_format, self.read_bytes(struct.calcsize(field_format)))

    def read_array(self, length_format: str = "I") -> bytes:
        return self.read_bytes(self.read_fields(length_format)[0])

    def read_text(self) -> str:
        return self.read_array().decode(errors="replace")

    def read_records(self) -> Iterator[tuple[int, bytes]]:
        while self.remaining_size > 0:
            opcode, size = RECORD_PREFIX.unpack(self.read_bytes(RECORD_PREFIX.size))
            yield opcode, self.read_bytes(size)


def check_crc(part_name: str, crc: int, expected_crc: int) -> None:
    if expected_crc not in (0, crc):
        raise RecordingError(
            f"{part_name} is corrupt: its CRC is {crc:#010x}, expected {expected_crc:#010x}")


def read_summary(file: BinaryIO) -> bytes:
    footer_offset = file.seek(0, os.SEEK_END) - struct.calcsize("<" + FOOTER_FORMAT)
    if footer_offset < len(MAGIC) or FieldReader(file).read_bytes(len(MAGIC)) != MAGIC:
        raise RecordingError("the file is not an MCAP file")
    opcode, _, summary_offset, _, expected_crc, magic = FieldReader(
        file, footer_offset).read_fields(FOOTER_FORMAT)
    if (opcode, magic) != (FOOTER, MAGIC) or not 0 < summary_offset <= footer_offset:
        raise RecordingError("the file is incomplete: it has no footer with a summary")
    reader = FieldReader(file, summary_offset)
    content = reader.read_bytes(reader.remaining_size - struct.calcsize("<I8s"))
    check_crc("the summary", zlib.crc32(content), expected_crc)
    return content[:footer_offset - summary_offset]


def read_metadata(file: BinaryIO, name: str) -> dict[str, str]:
    """Returns the entries of the metadata records with `name`, without reading any message."""
    metadata = {}
    for opcode, content in FieldReader(read_summary(file)).read_records():
        if opcode != METADATA_INDEX:
            continue
        record = FieldReader(file, FieldReader(content).read_fields("Q")[0] + RECORD_PREFIX.size)
        entries = FieldReader(record.read_array() if record.read_text() == name else b"")
        while entries.remaining_size > 0:
            key = entries.read_text()
            metadata[key] = entries.read_text()
    return metadata


def read_data_records(file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    """Yields the records of the data section, with each chunk replaced by its own records."""
    crc = zlib.crc32(MAGIC)
    for opcode, content in FieldReader(file, len(MAGIC)).read_records():
        fields = FieldReader(content)
        if opcode == DATA_END:
            check_crc("the data section", crc, fields.read_fields("I")[0])
            return
        crc = zlib.crc32(content, zlib.crc32(RECORD_PREFIX.pack(opcode, len(content)), crc))
        if opcode != CHUNK:
            yield opcode, content
            continue
        expected_crc = fields.read_fields("QQQI")[-1]
        if compression := fields.read_text():
            raise RecordingError(f"a chunk has compression {compression[:20]!r}, expected none")
        records = fields.read_array("Q")
        check_crc("a chunk", zlib.crc32(records), expected_crc)
        yield from FieldReader(records).read_records()
    raise RecordingError("the data section has no end record")


def read_messages(file: BinaryIO) -> Iterator[RawMessage]:
    """Yields the messages in the order of the file, with one chunk in memory at a time."""
    schemas: dict[int, Schema] = {}
    channels: dict[int, tuple[str, int]] = {}
    for opcode, content in read_data_records(file):
        fields = FieldReader(content)
        if opcode == SCHEMA:
            [schema_id] = fields.read_fields("H")
            name, _ = fields.read_text(), fields.read_text()
            schemas[schema_id] = Schema(name, fields.read_array())
        elif opcode == CHANNEL:
            channel_id, schema_id = fields.read_fields("HH")
            channels[channel_id] = fields.read_text(), schema_id
        elif opcode == MESSAGE:
            channel_id, _, time_ns, _ = fields.read_fields("HIQQ")
            topic, schema_id = channels.get(channel_id, ("", 0))
            if schema_id not in schemas:
                raise RecordingError(f"a message has channel_id={channel_id}, which has no schema")
            yield RawMessage(topic, schemas[schema_id], time_ns,
                             fields.read_bytes(fields.remaining_size))
