"""Upgrades the chart on a Kubernetes control plane without nodes, and reports the pods' status.

Usage: check_upgrade.py FIRST_PORT [PREVIOUS_CHART]

Needs etcd, kube-apiserver, kube-controller-manager, kubectl and helm, and three loopback ports.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from pods import Manifest, wait_until

TEST_DIRECTORY = Path(__file__).resolve().parent
CHART = TEST_DIRECTORY / "../helm/roost"
# Above the controller's poll interval, and below minReadySeconds.
OBSERVATION_SECONDS = 12


def run_command(command: str, *arguments: str) -> str:
    return subprocess.check_output([*command.split(), *arguments], text=True)


def start_process(command: str, stack: ExitStack, stderr: int | None = subprocess.DEVNULL) -> None:
    stack.callback(stack.enter_context(subprocess.Popen(command.split(), stderr=stderr)).kill)


def start_control_plane(port: int, stack: ExitStack) -> None:
    run_command(
        "openssl req -x509 -newkey rsa:2048 -quiet -noenc -subj /CN=test"
        " -keyout tls.key -out ca.crt -addext subjectAltName=IP:127.0.0.1"
    )
    Path("tokens.csv").write_text("admin,admin,admin,system:masters\n")
    etcd = f"http://127.0.0.1:{port + 1}"
    start_process(
        f"etcd --listen-client-urls={etcd} --advertise-client-urls={etcd}"
        f" --listen-peer-urls=http://127.0.0.1:{port + 2}",
        stack,
    )
    start_process(
        f"kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --secure-port={port}"
        " --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --tls-cert-file=ca.crt"
        " --tls-private-key-file=tls.key --token-auth-file=tokens.csv --authorization-mode=RBAC"
        " --service-account-key-file=tls.key --service-account-signing-key-file=tls.key"
        " --service-account-issuer=test",
        stack,
    )
    for setting in (
        f"set-cluster test --server=https://127.0.0.1:{port} --certificate-authority=ca.crt",
        "set-credentials admin --token=admin",
        "set-context test --cluster=test --user=admin",
        "use-context test",
    ):
        run_command(f"kubectl config {setting}")
    wait_until(
        lambda: subprocess.getstatusoutput("kubectl get --raw /readyz")[0] == 0,
        "the API server is ready",
    )
    start_process("kube-controller-manager --kubeconfig=config --secure-port=0", stack)


def list_readers(kind: str) -> list[Manifest]:
    output = run_command(f"kubectl get {kind} -o json -l app.kubernetes.io/component=reader")
    return list(json.loads(output)["items"])


def apply_manifest(name: str, manifest: Manifest) -> None:
    Path("manifest.json").write_text(json.dumps(manifest | {"metadata": {"name": name}}))
    run_command("kubectl apply -f manifest.json")


def create_volumes(count: int) -> None:
    storage_class = {"provisioner": "test/local", "allowVolumeExpansion": True}
    apply_manifest(
        "local", {"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass"} | storage_class
    )
    spec = {
        "storageClassName": "local",
        "capacity": {"storage": "300Mi"},
        "accessModes": ["ReadWriteOnce"],
        "hostPath": {"path": "/unused"},
    }
    for index in range(count):
        apply_manifest(f"v{index}", {"apiVersion": "v1", "kind": "PersistentVolume", "spec": spec})


def list_pending_pods() -> list[str]:
    pods = list_readers("pods")
    return [pod["metadata"]["name"] for pod in pods if pod["status"]["phase"] == "Pending"]


def report_ready(pod: str, age_seconds: int) -> None:
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age_seconds))
    condition = {"type": "Ready", "status": "True", "lastTransitionTime": since}
    patch = json.dumps({"status": {"phase": "Running", "conditions": [condition]}})
    run_command(f"kubectl patch pod {pod} --subresource=status -p", patch)


def check_upgrade(port: int, previous_chart: Path, stack: ExitStack) -> None:
    start_control_plane(port, stack)
    create_volumes(4)
    upgrade = (
        f"helm upgrade --install --values={TEST_DIRECTORY}/values.yaml --set=reader.replicas=2"
        " --set=reader.zones={a,b} --set=reader.disk.storageClassName=local roost"
    )
    run_command(upgrade, str(previous_chart))
    wait_until(lambda: len(list_pending_pods()) == 4, "all pods exist")
    for pod in list_pending_pods():
        report_ready(pod, 60)

    # Server-side apply cannot remove the defaults of an earlier chart's update strategy.
    is_server_side = str(previous_chart == CHART).lower()
    run_command(
        upgrade, str(CHART), "--set=reader.disk.limit=10Gi", f"--server-side={is_server_side}"
    )
    Path("token").write_text(run_command("kubectl create token roost-rollout"))
    Path("namespace").write_text("default")
    rollout = json.loads(run_command("kubectl get deployment roost-rollout -o json"))
    arguments = " ".join(rollout["spec"]["template"]["spec"]["containers"][0]["args"])
    start_process(
        f"{TEST_DIRECTORY}/../../bin/roost {arguments} --service-account=."
        f" --api-server=https://127.0.0.1:{port}",
        stack,
        stderr=None,
    )
    for _ in range(4):
        wait_until(lambda: bool(list_pending_pods()), "a pod is replaced")
        (pod,) = list_pending_pods()
        report_ready(pod, 0)
        time.sleep(OBSERVATION_SECONDS)
        assert not list_pending_pods(), f"a pod was replaced within minReadySeconds of {pod}"
        report_ready(pod, 60)

    assert [item["status"]["updatedReplicas"] for item in list_readers("statefulsets")] == [2, 2]
    sizes = [claim["spec"]["resources"]["requests"]["storage"] for claim in list_readers("pvc")]
    assert sizes == 4 * ["11Gi"]


def main() -> None:
    previous_chart = Path(sys.argv[2]).resolve() if len(sys.argv) > 2 else CHART
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        os.chdir(directory)
        os.environ["KUBECONFIG"] = f"{directory}/config"
        check_upgrade(int(sys.argv[1]), previous_chart, stack)


if __name__ == "__main__":
    main()
