"""The client's connections to brains."""

import http.client
import selectors
import ssl
from urllib.parse import urlsplit

_CLUSTER_HOST_NAME = "fleetbrain.internal"  # Every certificate from `fleetbrain init` has it.
_NAME_MISMATCH_CODES = (62, 64)  # X509_V_ERR_HOSTNAME_MISMATCH, X509_V_ERR_IP_ADDRESS_MISMATCH.


class _TlsConnection(http.client.HTTPConnection):
    """Verifies the URL's host or, against `ca_file` only, the name that all brains share."""

    default_port = http.client.HTTPS_PORT

    def __init__(self, address: str, ca_file: str | None) -> None:
        super().__init__(address)
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        if ca_file:  # Trusts each certificate of the file by itself, as the command line does.
            self._tls_context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._server_names = [self.host, _CLUSTER_HOST_NAME] if ca_file else [self.host]

    def connect(self) -> None:
        try:
            self._connect_to_first_name()
        except ssl.SSLCertVerificationError as error:
            if error.verify_code not in _NAME_MISMATCH_CODES or len(self._server_names) == 1:
                raise
            self._server_names.reverse()
            self._connect_to_first_name()

    def _connect_to_first_name(self) -> None:
        super().connect()
        self.sock = self._tls_context.wrap_socket(self.sock, server_hostname=self._server_names[0])


def create_connection(url: str, ca_file: str | None) -> http.client.HTTPConnection:
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
        raise ValueError(f"url must have the form https://HOST:PORT, got {url!r}")
    if parts.scheme == "http":
        return http.client.HTTPConnection(parts.netloc)
    return _TlsConnection(parts.netloc, ca_file)


def open_connection(connection: http.client.HTTPConnection) -> None:
    """Connects, unless the brain has kept the last connection open. Sends no request."""
    if connection.sock is not None:
        with selectors.DefaultSelector() as selector:
            selector.register(connection.sock, selectors.EVENT_READ)
            if not selector.select(0):
                return
        connection.close()
    try:
        connection.connect()
    except BaseException:  # The next call must not use a socket whose handshake has not ended.
        connection.close()
        raise
