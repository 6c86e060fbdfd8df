"""The interpretation of brains' responses."""

import json


def read_detail(body: bytes) -> str:
    try:
        return str(json.loads(body)["detail"])
    except (ValueError, KeyError, TypeError):  # A proxy's own error page.
        return body[:200].decode(errors="replace")


def is_unsupported_request(status: int, detail: str) -> bool:
    """True if the brain's release lacks the path, a parameter, a field or a cursor's suffix."""
    if status == 400 and detail.startswith("after must be 0, end or a cursor"):
        return "." in detail
    return (status == 404 and detail.startswith("path ")) or \
        (status == 400 and detail.startswith(("unknown parameter ", "unknown field ")))


def read_status(status: int, body: bytes) -> tuple[int, str]:
    """Returns the status and any problem's detail. A brain of 0.3.0 can put 503 in an entry."""
    if status >= 300:
        return status, read_detail(body)
    if body.startswith(b'{"results"'):
        for result in json.loads(body)["results"]:
            if result["status"] == 503:
                return 503, str(result.get("detail"))
    return status, ""
