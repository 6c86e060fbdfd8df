"""Holds a real cluster to docs/openapi.yaml, and the file to the cluster."""

import re
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlencode

import jsonschema
import yaml

from fleet_run import FleetRun
from local_cluster import SOURCE_DIRECTORY, LocalCluster, wait_until

SPECIFICATION = yaml.safe_load((SOURCE_DIRECTORY / "docs/openapi.yaml").read_text())
ROLES = ["metrics", "read", "submit", "admin"]
PATH_VALUES = {"site": "north", "id": "missing", "robot": 999, "group": "wave", "pool": "default",
               "brain": 999}


def expand_references(value: Any) -> Any:
    """Also closes each object schema, so that an undocumented field fails validation."""
    if isinstance(value, list):
        return [expand_references(item) for item in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        _, _, section, name = value["$ref"].split("/")
        return expand_references(SPECIFICATION["components"][section][name])
    defaults = {"additionalProperties": False} if "properties" in value else {}
    return defaults | {key: expand_references(item) for key, item in value.items()}


def list_operations() -> Iterator[dict[str, Any]]:
    for path, item in expand_references(SPECIFICATION["paths"]).items():
        for method in item.keys() - {"parameters"}:
            yield {"parameters": [], "method": method.upper(), "path": path} | item[method]


OPERATIONS = {operation["operationId"]: operation for operation in list_operations()}
CLUSTER_OPERATION_NAMES = {name for name, operation in OPERATIONS.items()
                           if "cluster" in operation.get("tags", [])}
MODEL_OPERATION_NAMES = {name for name, operation in OPERATIONS.items()
                         if "model" in operation.get("tags", [])}


def validate(value: Any, schema: dict[str, Any]) -> None:
    jsonschema.validate(value, schema, jsonschema.Draft202012Validator)


class CheckedClient:
    """Validates each request and response against its operation."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.statuses: set[tuple[str, int]] = set()

    def send_request(self, name: str, body: Any = None, token: str | None = None,
                     **parameters: Any) -> tuple[int, Any]:
        operation = OPERATIONS[name]
        path = operation["path"].format_map(PATH_VALUES | parameters)
        query = {key: value for key, value in parameters.items() if key not in PATH_VALUES}
        response = self.cluster.send_request(
            operation["method"], f"{path}?{urlencode(query)}", body, token=token)
        responses = operation["responses"]
        is_refusal = response.status in (400, 401, 403, 404, 413)
        expected = responses["4XX" if is_refusal else str(response.status)]
        content = expected["content"][response.headers.get_content_type()]
        self.statuses.add((name, response.status))
        if "schema" not in content:
            return response.status, response.text
        validate(response.parse_json(), content["schema"])
        for header_name, header in expected.get("headers", {}).items():
            validate(int(response.headers[header_name]), header["schema"])
        if body is not None and response.status != 400:
            validate(body, operation["requestBody"]["content"]["application/json"]["schema"])
        return response.status, response.parse_json()

    def call(self, name: str, body: Any = None, expected_status: int = 200,
             **parameters: Any) -> Any:
        status, value = self.send_request(name, body, **parameters)
        assert status == expected_status, value
        return value


def test_roles_and_parameters_are_the_documented_ones(cluster: LocalCluster) -> None:
    tokens = {role: cluster.run_json_command("token", "create", f"{role}-test", "--role", role)
              for role in ROLES}
    cluster.edit_config("# retention_days", "retention_days")
    cluster.run_command("config", "reload")
    client = CheckedClient(cluster)
    for name, operation in OPERATIONS.items():
        if "x-role" not in operation:
            client.call(name, token="unknown")
            continue
        assert client.send_request(name, token="unknown")[0] == 401
        for index, role in enumerate(ROLES):
            status, _ = client.send_request(name, token=tokens[role]["token"], unknown=1)
            assert status == (403 if index < ROLES.index(operation["x-role"]) else 400), name

        detail = client.call(name, expected_status=400, unknown=1)["detail"]
        documented_names = {parameter["name"] for parameter in operation["parameters"]}
        assert set(re.findall(r"\w+", detail.split("expected")[1])) == documented_names or (
            not documented_names and detail.endswith("none"))
        for parameter in operation["parameters"]:
            schema = parameter["schema"]
            bounds = [schema[key] for key in ("minimum", "maximum") if key in schema]
            for value in schema.get("enum", []) + (bounds if parameter["name"] != "wait" else []):
                client.call(name, **{parameter["name"]: value})
            for value in [bounds[0] - 1, bounds[1] + 1] if bounds else []:
                client.call(name, expected_status=400, **{parameter["name"]: value})


def list_optional_fields(value: Any) -> set[str]:
    """Returns the fields that a schema below `value` does not both declare and require."""
    if not isinstance(value, list | dict):
        return set()
    if isinstance(value, list):
        return set().union(*map(list_optional_fields, value))
    names = set(value.get("properties", ())) ^ set(value.get("required", ()))
    return names | list_optional_fields(list(value.values()))


def test_response_schemas_require_each_field_that_is_always_present() -> None:
    contents = [response["content"] for operation in OPERATIONS.values()
                for response in operation["responses"].values()]
    assert list_optional_fields(contents) == {
        "link", "timeline", "unassignable_reason", "approximate", "possible_repeat", "model",
        "model_versions"}


def call_task_operations(client: CheckedClient) -> None:
    pinned = {"id": "a", "robot": 999, "priority": 3, "payload": {"bin": [1, None]}}
    client.call("submitTasks", pinned, 201)
    client.call("submitTasks", pinned)
    client.call("submitTasks", {"id": "a"}, 409)
    client.call("submitTasks", {"id": 5}, 400)
    results = client.call("submitTasks", {"tasks": [pinned, {"id": "a"}] + [
        {"id": f"b{index}", "robot": 999} for index in range(10)]})["results"]
    assert {result["status"] for result in results} == {200, 201, 409, 429}
    client.call("submitTasks", {"id": "c", "robot": 999}, 429)
    client.call("cancelTask", id="a")
    client.call("getTask", id="a")
    client.call("getTask", expected_status=404)
    client.call("submitTasks", {"id": "e", "labels": ["zone=a"], "group": "wave",
                                "due_at": "2027-01-09T10:00:00Z"}, 201)
    client.call("setTaskPriority", {"priority": 5}, id="e")
    client.call("retryTask", {"attempt": 1}, 409, id="e")
    client.call("getGroup")
    client.call("cancelGroup")
    client.call("submitTasks", {"id": "fleetsim-bad", "priority": 9, "payload": "given_back"}, 201)
    wait_until(lambda: client.call("getTask", id="fleetsim-bad")["retryable"])
    attempt = client.call("getTask", id="fleetsim-bad")["attempt"]
    client.call("retryTask", {"attempt": attempt}, id="fleetsim-bad")


def test_every_operation_matches_its_schemas(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    cluster.edit_config("max_queued_tasks = 200000", "max_queued_tasks = 100")
    cluster.edit_config("max_returns = 5", "max_returns = 1")
    cluster.edit_config("# retention_days", "retention_days")
    cluster.bootstrap_brains()
    cluster.start_brains()
    client = CheckedClient(cluster)
    with FleetRun(cluster, "north", robot_count=12, duration_s=120, tasks_per_robot_hour=1500):
        wait_until(lambda: client.call("readPicks", wait=1)["picks"])
        call_task_operations(client)
        status = client.call("getSiteStatus", history=5)
        assert status["access_points"] and status["brains"] and status["history"]
        assert client.call("getRobot", robot=0)["timeline"]
        task_id = client.call("readPicks")["picks"][0]["task_id"]
        assert client.call("getTaskTrace", id=task_id)["attempts"][-1]["timings"]
        wait_until(lambda: client.call("getSiteTimings")["slowest_robots"])
        assert client.call("listRobots", limit=5)["next"] == 4
        session = {"session": "0123456789abcdef"}
        assert client.call("startTakeover", session, robot=0)["takeover"]
        wait_until(lambda: client.call("stepTakeover", session, robot=0)["observation"])
        client.call("endTakeover", session, robot=0)
        client.call("stepTakeover", session, 409, robot=0)
        wait_until(lambda: len(client.call("listTasks", state="started")["tasks"]) >= 3)

    task = wait_until(lambda: client.call("listTasks", state="in_doubt")["tasks"])[0]
    client.call("cancelTask", expected_status=409, id=task["id"])
    client.call("resolveTask", {"resolution": "failed", "attempt": 99}, 409, id=task["id"])
    client.call("resolveTask", {"resolution": "picked", "attempt": task["attempt"]}, id=task["id"])
    client.call("resolveTasks", {"resolutions": [
        {"id": task_id, "attempt": task["attempt"], "resolution": "picked"}
        for task_id in (task["id"], "missing")]})
    assert client.call("readEvents")["events"]
    for name in ("listSites", "readCounts", "enrollRobot", "disableRobot", "releaseRobot",
                 "listExpiredTasks", "getAccess", "pauseRobot", "resumeRobot"):
        client.call(name)
    client.call("purgeTasks", {"ids": ["a"]}, reason="test")
    assert client.call("readAuditLog")["entries"]
    assert {name for name, status in client.statuses
            if status == 200} == OPERATIONS.keys() - CLUSTER_OPERATION_NAMES - MODEL_OPERATION_NAMES

    cluster.stop_brain(1)
    cluster.stop_brain(2)
    client.call("submitTasks", {"id": "d"}, 503)


def test_cluster_operations_match_their_schemas(cluster: LocalCluster) -> None:
    client = CheckedClient(cluster)
    for name in ("checkHealth", "checkReadiness", "getMetrics", "getBrain", "reloadBrain"):
        client.call(name)
    wait_until(lambda: client.call("getLedgerStatus")["leader"] is not None)
    client.call("bootstrapLedger", expected_status=409)
    client.call("forceLedgerRecovery", {"accept_data_loss": True, "generation": 1}, 409)
    client.call("declareLedgerMembersLost", {"members": [2]}, 409)
    client.call("chooseLedgerHistory", {"generation": 1}, 409)
    client.call("chooseLedgerHistory", {"generation": 0}, 202)
    client.call("changeLedgerMembers", {"members": [0, 1, 2]}, 202)
    client.call("resumeLedger", {"generation": 1}, 409)
    client.call("resumeLedger", {"generation": 0, "accept_unreported": [3]})
    client.call("readLedgerSnapshot", transfer=1)
    client.call("recordLedgerBackup")
    assert client.call("drainBrain")["draining"]
    client.call("checkReadiness", expected_status=503)
    assert not client.call("resumeBrain")["draining"]
    for name in ("getJoinedBrain", "drainJoinedBrain", "resumeJoinedBrain"):
        client.call(name, expected_status=404)
    assert {name for name, _ in client.statuses} == CLUSTER_OPERATION_NAMES


def test_model_operations_match_their_schemas(cluster: LocalCluster) -> None:
    client = CheckedClient(cluster)
    client.call("compareModels", expected_status=409)
    client.call("startRollout", {"version": "v2"}, 400, pool="missing")
    cluster.edit_config('kind = "simulated"',
                        'kind = "simulated"\nversion = "v1"\nversions.v2 = {}')
    cluster.run_command("config", "reload")
    with FleetRun(cluster, "north", robot_count=4, duration_s=600, tasks_per_robot_hour=900):
        body = {"version": "v2", "stages": [{"percent": 50, "hold": True}, {"percent": 100}],
                "robots": [{"site": "north", "robot": 0}], "max_slowdown_percent": 10_000}
        wait_until(lambda: client.send_request("startRollout", body)[0] == 200)
        client.call("startRollout", {"version": "v1"}, 409)
        assert client.call("approveRollout", {"id": 1, "stage": 0})["rollout"]["stage"] == 1
        wait_until(lambda: client.call("compareModels")["candidate"]["cycle_s"])
        assert client.call("getSiteStatus")["pools"][0]["model"]["rollout"]
        pick = client.call("readPicks")["picks"][-1]
        assert pick["model_versions"] and client.call("readEvents")["events"][-1]["model_versions"]
        assert client.call("getTask", id=pick["task_id"])["attempts"][-1]["model_versions"]
        client.call("rollBackModel", {"version": "v2"})
        wait_until(lambda: client.call("getModel")["rollout"]["state"] == "rolled_back")
    assert {name for name, status in client.statuses if status == 200} >= MODEL_OPERATION_NAMES
