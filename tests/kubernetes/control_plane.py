"""A real Kubernetes API server, controller manager and scheduler, without a kubelet."""

import json
import secrets
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from local_cluster import start_process, wait_until

ADDRESS = "192.0.2.1"


class ControlPlane:
    """`stack` kills the processes."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory = directory
        self.stack = stack
        self.kubeconfig_path = directory / "kubeconfig"
        token = secrets.token_hex()
        (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
        key_path = directory / "service_account.key"
        subprocess.run(["openssl", "genrsa", "-out", key_path], check=True, capture_output=True)
        self.kubeconfig_path.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {
                "server": f"https://{ADDRESS}:6443",
                "certificate-authority": str(directory / "apiserver.crt")}}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}))
        self.kubeconfig_path.chmod(0o600)
        self.start_program("etcd", f"--data-dir={directory / 'etcd'}")
        self.start_program(
            "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--cert-dir={directory}",
            f"--bind-address={ADDRESS}", f"--advertise-address={ADDRESS}",
            "--service-cluster-ip-range=192.0.2.128/25",
            f"--token-auth-file={directory / 'tokens.csv'}", "--service-account-issuer=test",
            f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}",
            "--disable-admission-plugins=TaintNodesByCondition")
        wait_until(lambda: self.run_program("kubectl", "get", "--raw=/readyz").returncode == 0)
        options = [f"--kubeconfig={self.kubeconfig_path}", "--leader-elect=false",
                   "--secure-port=0"]
        # No kubelet sends the nodes' heartbeats.
        self.start_program("kube-controller-manager", *options,
                           "--controllers=*,-node-lifecycle-controller")
        self.start_program("kube-scheduler", *options)

    def start_program(self, name: str, *arguments: object) -> None:
        process = start_process([name, *arguments], self.directory / f"{name}.log")
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def run_program(self, name: str, *arguments: object,
                    input_text: str = "") -> "subprocess.CompletedProcess[str]":
        return subprocess.run([name, f"--kubeconfig={self.kubeconfig_path}", *map(str, arguments)],
                              input=input_text, capture_output=True, text=True, timeout=300)

    def run_checked(self, name: str, *arguments: object, input_text: str = "") -> str:
        result = self.run_program(name, *arguments, input_text=input_text)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def get_object(self, *arguments: str) -> Any:
        return json.loads(self.run_checked("kubectl", "get", *arguments, "--output=json"))

    def add_node(self, name: str, address: str, labels: dict[str, str]) -> None:
        self.run_checked("kubectl", "create", "--filename=-", input_text=json.dumps({
            "apiVersion": "v1", "kind": "Node",
            "metadata": {"name": name, "labels": {"kubernetes.io/hostname": name, **labels}},
            "status": {"addresses": [{"type": "InternalIP", "address": address}],
                       "capacity": {"pods": "10"}}}))

    def evict_pod(self, name: str) -> "subprocess.CompletedProcess[str]":
        """Sends the request of `kubectl drain`, which a disruption budget can refuse."""
        return self.run_program(
            "kubectl", "create", f"--raw=/api/v1/namespaces/default/pods/{name}/eviction",
            "--filename=-", input_text=json.dumps(
                {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}))
