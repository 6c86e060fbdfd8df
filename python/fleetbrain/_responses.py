"""The interpretation of brains' responses."""

import json


def read_detail(body: bytes) -> str:
    try:
        return str(json.loads(body)["detail"])
    except (ValueError, KeyError, TypeError):  # A proxy's own error page.
        return body[:200].decode(errors="replace")


def is_unsupported_request(status: int, detail: str) -> bool:
    """True if the brain's release lacks the path, a parameter or a field."""
    return (status == 404 and detail.startswith("path ")) or \
        (status == 400 and detail.startswith(("unknown parameter ", "unknown field ")))
