"""Shared by the operations cases: a TCP proxy, a Prometheus server and graceful restarts."""

import json
import shutil
import socket
import threading
import urllib.parse
import urllib.request

from case_harness import require_condition, reserve_ports, wait_until


class TcpProxy:
    """Forwards loopback connections from `listen_port` to `target_port` until close_proxy."""

    def __init__(self, listen_port, target_port):
        self.target_port = target_port
        self.sockets = [socket.create_server(("127.0.0.1", listen_port))]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            try:
                client = self.sockets[0].accept()[0]
            except OSError:
                return
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self._copy_bytes, args=(source, destination), daemon=True
                ).start()

    @staticmethod
    def _copy_bytes(source, destination):
        try:
            while data := source.recv(65536):
                destination.sendall(data)
        except OSError:
            pass
        _shut_down_socket(destination)

    def close_proxy(self):
        for open_socket in list(self.sockets):
            _shut_down_socket(open_socket)


def _shut_down_socket(open_socket):
    try:
        open_socket.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


class Prometheus:
    """Scrapes every brain each second, and evaluates the project's unchanged alerts.yml."""

    def __init__(self, cluster):
        program = require_condition(shutil.which("prometheus"), "prometheus is not installed")
        self.port = reserve_ports()
        config_path = cluster.directory / "prometheus.yml"
        config_path.write_text(
            json.dumps({
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [str(cluster.project.directory / "deploy/prometheus/alerts.yml")],
                "scrape_configs": [{
                    "job_name": "fleetbrain",
                    "authorization": {"credentials": cluster.token},
                    "static_configs": [{
                        "targets": [
                            f"127.0.0.1:{cluster.get_api_port(brain_id)}"
                            for brain_id in cluster.brain_ids
                        ]
                    }],
                }],
            })
        )
        cluster.start_process(
            "prometheus",
            program,
            f"--config.file={config_path}",
            f"--storage.tsdb.path={cluster.directory / 'tsdb'}",
            f"--web.listen-address=127.0.0.1:{self.port}",
        )
        require_condition(
            wait_until(
                lambda: len(self.run_query("up == 1") or []) == len(cluster.brain_ids), 30, 0.5
            ),
            "Prometheus has not scraped every brain within 30 s",
        )

    def run_query(self, expression):
        """Returns the series, or None if Prometheus does not answer."""
        url = (
            f"http://127.0.0.1:{self.port}/api/v1/query?"
            f"{urllib.parse.urlencode({'query': expression})}"
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                url, timeout=5
            ) as response:
                return json.load(response)["data"]["result"]
        except OSError:
            return None

    def list_active_alerts(self):
        """Returns the names of the pending and the firing alerts."""
        series = self.run_query("ALERTS")
        require_condition(series is not None, "Prometheus does not answer")
        return {entry["metric"]["alertname"] for entry in series}


def stop_brain(cluster, brain_id):
    """Sends SIGTERM and waits for the exit."""
    process = cluster.brains.pop(brain_id)
    process.terminate()
    process.wait(30)
