"""Stands for the kubelets and the container runtime: runs each scheduled pod as a process.

It applies a pod's arguments, environment, volumes, probes and grace period. It ignores the image
and the security context.
"""

import base64
import http.client
import json
import re
import ssl
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from control_plane import ControlPlane
from local_cluster import BINARY_DIRECTORY, start_process


@dataclass
class PodProcess:
    name: str
    node: str
    process: "subprocess.Popen[bytes]"
    log_path: Path
    kill_time: float | None = None
    reported_status: Any = None
    has_passed_liveness: bool = False


def write_volume(directory: Path, files: dict[str, bytes], mode: int) -> None:
    """Lays out a ConfigMap or a Secret as a kubelet does, behind two symbolic links."""
    (directory / "..content").mkdir(parents=True)
    (directory / "..data").symlink_to("..content")
    for name, content in files.items():
        (directory / "..content" / name).write_bytes(content)
        (directory / "..content" / name).chmod(mode)
        (directory / name).symlink_to(f"..data/{name}")


def run_probe(container: Any, probe_name: str, address: str) -> bool:
    request = container[probe_name]["httpGet"]
    port = next(port["hostPort"] for port in container["ports"] if port["name"] == request["port"])
    # A kubelet does not verify the certificate either.
    connection = (
        http.client.HTTPSConnection(address, port, timeout=5,
                                    context=ssl._create_unverified_context())
        if request["scheme"] == "HTTPS" else http.client.HTTPConnection(address, port, timeout=5))
    try:
        connection.request("GET", request["path"])
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


class ProcessKubelet(threading.Thread):
    """The processes die with this thread."""

    def __init__(self, control_plane: ControlPlane, node_addresses: dict[str, str]) -> None:
        super().__init__()
        self.control_plane = control_plane
        self.node_addresses = node_addresses
        self.pods: dict[str, PodProcess] = {}  # By uid, with those that have ended.
        self.stop_event = threading.Event()

    def run(self) -> None:
        while not self.stop_event.wait(0.3):
            for pod in self.control_plane.get_object("pods")["items"]:
                if "nodeName" in pod["spec"]:
                    self.sync_pod(pod)

    def stop_pods(self) -> None:
        self.stop_event.set()
        self.join()
        for pod in self.pods.values():
            pod.process.kill()
            pod.process.wait()

    def mount_volume(self, node: str, volume: Any, directory: Path) -> None:
        get_object = self.control_plane.get_object
        if source := volume.get("configMap"):
            data = get_object("configmap", source["name"])["data"]
            write_volume(directory, {name: text.encode() for name, text in data.items()},
                         source["defaultMode"])
        elif source := volume.get("secret"):
            data = get_object("secret", source["secretName"])["data"]
            write_volume(directory, {item["path"]: base64.b64decode(data[item["key"]])
                                     for item in source["items"]}, source["defaultMode"])
        elif source := volume.get("persistentVolumeClaim"):
            name = get_object("pvc", source["claimName"])["spec"]["volumeName"]
            path = get_object("pv", name)["spec"]["local"]["path"]
            disk = self.control_plane.directory / node / path.lstrip("/")
            disk.mkdir(parents=True, exist_ok=True)
            directory.parent.mkdir(parents=True, exist_ok=True)
            directory.symlink_to(disk)
        else:
            assert "emptyDir" in volume
            directory.mkdir(parents=True)

    def start_pod(self, pod: Any) -> PodProcess:
        metadata, node = pod["metadata"], pod["spec"]["nodeName"]
        (container,) = pod["spec"]["containers"]
        root = self.control_plane.directory / "pods" / f"{metadata['name']}-{metadata['uid']}"
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        for mount in container["volumeMounts"]:
            self.mount_volume(node, volumes[mount["name"]], root / mount["mountPath"].lstrip("/"))
        fields = {"status.hostIP": self.node_addresses[node],
                  **{f"metadata.labels['{key}']": text for key, text in metadata["labels"].items()}}
        environment = {entry["name"]: entry["value"] if "value" in entry
                       else fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
                       for entry in container["env"]}
        arguments = [re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], argument)
                     .replace("=/", f"={root}/") for argument in container["args"]]
        process = start_process([BINARY_DIRECTORY / "fleetbrain", *arguments], root / "log",
                                environment)
        return PodProcess(metadata["name"], node, process, root / "log")

    def sync_pod(self, pod: Any) -> None:
        metadata = pod["metadata"]
        if metadata["uid"] not in self.pods:
            self.pods[metadata["uid"]] = self.start_pod(pod)
        state = self.pods[metadata["uid"]]
        (container,) = pod["spec"]["containers"]
        address = self.node_addresses[state.node]
        # The pod controllers may delete a pod at any time, so a failed update is no error.
        run_program = self.control_plane.run_program
        is_ready = False
        if state.process.poll() is not None:
            phase = "Succeeded" if state.process.returncode == 0 else "Failed"
        else:
            phase = "Running"
            if "ports" in container and run_probe(container, "startupProbe", address):
                state.has_passed_liveness |= run_probe(container, "livenessProbe", address)
                is_ready = run_probe(container, "readinessProbe", address)
        if state.reported_status != (phase, is_ready):
            state.reported_status = (phase, is_ready)
            condition = {"type": "Ready", "status": str(is_ready),
                         "lastTransitionTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
            run_program("kubectl", "patch", "pod", state.name, "--subresource=status", "--patch",
                        json.dumps({"status": {"phase": phase, "hostIP": address, "podIP": address,
                                               "conditions": [condition]}}))
        if "deletionTimestamp" not in metadata:
            return
        if phase != "Running":
            run_program("kubectl", "delete", f"--raw=/api/v1/namespaces/default/pods/{state.name}",
                        "--filename=-", input_text=json.dumps(
                            {"gracePeriodSeconds": 0, "preconditions": {"uid": metadata["uid"]}}))
        elif state.kill_time is None:
            state.kill_time = time.monotonic() + metadata["deletionGracePeriodSeconds"]
            state.process.terminate()
        elif time.monotonic() > state.kill_time:
            state.process.kill()
