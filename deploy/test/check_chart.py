"""Starts the chart's pods from a tarball, and rotates their tokens and certificates under load.

Usage: check_chart.py TARBALL
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import yaml

from api_server import serve_manifests
from pods import Manifest, Pod, can_isolate_processes, create_pods, wait_until

TEST_DIRECTORY = Path(__file__).resolve().parent
INPUT_DIRECTORY = TEST_DIRECTORY / "../../roost-cli/src/test/inputs"
PEER_DOMAIN = "roost-peers.test.svc"
# Long enough for several requests of every kind, so also for those in flight to end.
ROUNDS_PER_STEP = 5


def render_chart(*settings: str, api_url: str = "") -> list[Manifest]:
    command = [
        "helm",
        "template",
        "roost",
        "../helm/roost",
        "--namespace=test",
        "--values=values.yaml",
    ]
    command += [f"--set={setting}" for setting in settings]
    if api_url:
        command += ["--dry-run=server", "--disable-openapi-validation", "--take-ownership"]
        command += [f"--kube-apiserver={api_url}", f"--kubeconfig={os.devnull}"]
    return list(yaml.safe_load_all(subprocess.check_output(command, cwd=TEST_DIRECTORY)))


def check_manifests() -> None:
    manifests = render_chart(
        "reader.zones={a,b}",
        "reader.memoryLimit=4Gi",
        "reader.disk.limit=10Gi",
        "reader.disk.storageClassName=local",
    )
    specs = [manifest["spec"] for manifest in manifests if manifest["kind"] == "StatefulSet"]
    for zone, spec in zip("ab", specs, strict=True):
        pod = spec["template"]["spec"]
        (container,) = pod["containers"]
        assert pod["nodeSelector"] == {"topology.kubernetes.io/zone": zone}
        assert {f"--zone={zone}", "--memory-limit=4Gi", "--disk-limit=10Gi"} <= set(
            container["args"]
        )
        assert container["resources"]["limits"] == {"memory": "4352Mi"}
        assert spec["volumeClaimTemplates"][0]["spec"]["resources"]["requests"] == {
            "storage": "11264Mi"
        }


def check_disk_limit_upgrade() -> None:
    """An installed zone keeps its immutable claim template, and a new zone gets the new size."""
    storage_class = "reader.disk.storageClassName=local"
    installed = render_chart(storage_class, "reader.zones={a}", "reader.disk.limit=10Gi")
    with serve_manifests(installed) as api_url:
        manifests = render_chart(
            storage_class, "reader.zones={a,b}", "reader.disk.limit=20Gi", api_url=api_url
        )
    specs = [manifest["spec"] for manifest in manifests if manifest["kind"] == "StatefulSet"]
    for size, spec in zip(("11264Mi", "22528Mi"), specs, strict=True):
        requests = spec["volumeClaimTemplates"][0]["spec"]["resources"]["requests"]
        assert requests == {"storage": size}, requests
        assert "--disk-limit=20Gi" in spec["template"]["spec"]["containers"][0]["args"]


def check_unusual_values() -> None:
    manifests = render_chart(
        "reader.zones={EU_West}", "env[0].name=ROOST_JAVA_OPTS", "env[0].value=-Da=b"
    )
    reader, writer = (
        next(manifest for manifest in manifests if manifest["kind"] == kind)
        for kind in ("StatefulSet", "Deployment")
    )
    assert reader["metadata"]["name"] == "roost-reader-eu-west"
    (container,) = reader["spec"]["template"]["spec"]["containers"]
    assert "--zone=EU_West" in container["args"]
    assert container["resources"]["requests"]["ephemeral-storage"] == "281Mi"
    java_options = [item for item in container["env"] if item["name"] == "ROOST_JAVA_OPTS"]
    assert java_options == [{"name": "ROOST_JAVA_OPTS", "value": "-Da=b"}]
    constraints = writer["spec"]["template"]["spec"]["topologySpreadConstraints"]
    assert "topology.kubernetes.io/zone" in [rule["topologyKey"] for rule in constraints]
    for setting in ("reader.replica=5", "reader.disk.limt=1Gi", "reader.memoryLimit=399Mi"):
        try:
            render_chart(setting)
        except subprocess.CalledProcessError:
            continue
        raise AssertionError(f"the chart accepts {setting}")


def create_identity(directory: Path) -> Path:
    """Creates an authority, and a certificate that it signs for all pods."""
    directory.mkdir()
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
    for options in (
        f"-subj /CN={directory.name} -keyout ca.key -out ca.crt -addext keyUsage=keyCertSign",
        (
            "-subj /CN=roost -keyout tls.key -out tls.crt -CA ca.crt -CAkey ca.key"
            " -addext basicConstraints=CA:FALSE"
            f" -addext subjectAltName=DNS:roost-reader,DNS:*.{PEER_DOMAIN}"
        ),
    ):
        subprocess.run(
            f"{request} {options}".split(), cwd=directory, check=True, capture_output=True
        )
    return directory


class Release:
    """The pods of one installation, their secrets and an HTTP load on them."""

    def __init__(self, pods: list[Pod]) -> None:
        self.pods = pods
        self.readers = [pod for pod in pods if pod.container["name"] == "reader"]
        (self.writer,) = [pod for pod in pods if pod.container["name"] == "writer"]
        self.secrets_directory = self.writer.secrets_directory
        self.client_log_file = self.writer.log_file.with_name("client.log")
        self.round_count = 0

    def write_secret(self, name: str, *lines: str) -> None:
        file = self.secrets_directory / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.with_name("partial").write_text("\n".join(lines))
        file.with_name("partial").replace(file)

    def install_certificate(self, identity: Path) -> None:
        for name in ("tls.crt", "tls.key"):
            self.write_secret(f"tls/{name}", (identity / name).read_text())

    def get_token(self, secret: str) -> str:
        return (self.secrets_directory / secret / "tokens").read_text().split()[0]

    def get_text(self, pod: Pod, path: str) -> str:
        status, body = pod.send_request("GET", path, self.get_token("read"))
        assert status == 200, f"GET {path} on {pod.name}: {status} {body}"
        return body

    def publish_segment(self, segment: str, content: bytes) -> None:
        path, token = f"/v1/segments/{segment}", self.get_token("publish")
        status, body = self.writer.send_request("GET", f"{path}/version", token)
        assert status == 200, f"GET {path}/version: {status} {body}"
        target = f"{path}?start_version={json.loads(body)['version']}"
        status, body = self.writer.send_request("PUT", target, token, content)
        assert status == 200, f"PUT {target}: {status} {body}"

    def sees_all_members(self, pod: Pod) -> bool:
        (count,) = re.findall(r"^roost_members (\S+)", self.get_text(pod, "/metrics"), re.MULTILINE)
        return float(count) == len(self.readers)

    def wait_for_status(self, pods: list[Pod], token: str, expected: int) -> None:
        wait_until(
            lambda: all(pod.send_request("GET", "/metrics", token)[0] == expected for pod in pods),
            f"{token} gets status {expected}",
        )

    def send_load(self, stop: threading.Event) -> None:
        while not stop.wait(0.1):
            path = f"/v1/contains?q=spread&id={(self.round_count * 257 % 4096) << 20}"
            for pod in self.readers:
                assert json.loads(self.get_text(pod, path))["member"] == (self.round_count % 2 == 0)
                assert self.sees_all_members(pod), f"{pod.name} lost a peer"
            self.get_text(self.writer, "/metrics")
            self.publish_segment("counter", str(self.round_count).encode())
            self.round_count += 1


def rotate_credentials(
    release: Release, new_identity: Path, wait_for_load: Callable[[], None]
) -> None:
    """Follows docs/security.md. Tokens come last, so that peers reconnect with new certificates."""

    def update_secret(name: str, pods: list[Pod], *lines: str) -> None:
        message = f"Reloaded [{release.secrets_directory / name}]"
        log_files = [pod.log_file for pod in pods]
        if name != "publish/tokens":
            log_files.append(release.client_log_file)
        counts = {file: file.read_text().count(message) for file in log_files}
        release.write_secret(name, *lines)
        wait_until(
            lambda: all(file.read_text().count(message) > counts[file] for file in log_files),
            f"{name} is reloaded",
        )
        wait_for_load()

    authority = new_identity / "ca.crt"
    old_authority = (release.secrets_directory / "tls/ca.crt").read_text()
    update_secret("tls/ca.crt", release.readers, old_authority, authority.read_text())
    release.install_certificate(new_identity)
    wait_until(
        lambda: all(pod.passes_probe("livenessProbe", authority) for pod in release.pods),
        "every pod has the new certificate",
    )
    update_secret("tls/ca.crt", release.readers, authority.read_text())
    for secret, pods in (("read", release.pods), ("publish", [release.writer])):
        old_token, new_token = f"old-{secret}", f"new-{secret}"
        for tokens in ((old_token, new_token), (new_token, old_token), (new_token,)):
            update_secret(f"{secret}/tokens", pods, *tokens)
        release.wait_for_status(pods, old_token, 401)


def check_rotation(release: Release, directory: Path, java_options: str, stack: ExitStack) -> None:
    seed = release.readers[0]
    client = subprocess.Popen(
        [
            f"{os.environ['JAVA_HOME']}/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            java_options,
            "-cp",
            f"{directory}/roost/lib/*",
            TEST_DIRECTORY / "ClientLoad.java",
            f"{seed.name}.{PEER_DOMAIN}:{seed.port}",
            release.secrets_directory / "read/tokens",
            release.secrets_directory / "tls/ca.crt",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=stack.enter_context(release.client_log_file.open("w")),
        text=True,
    )
    stack.enter_context(client)
    stack.callback(client.kill)
    assert client.stdout is not None and client.stdout.readline() == "started\n"
    stop = threading.Event()
    load = stack.enter_context(ThreadPoolExecutor()).submit(release.send_load, stop)
    stack.callback(stop.set)

    def wait_for_load() -> None:
        expected_count = release.round_count + ROUNDS_PER_STEP
        wait_until(
            lambda: load.done() or release.round_count >= expected_count, "the load advances"
        )

    rotate_credentials(release, create_identity(directory / "new"), wait_for_load)
    stop.set()
    load.result()
    request_count = client.communicate(timeout=120)[0].strip()
    assert client.returncode == 0, "a request of the Java client failed"
    for pod in release.readers:
        assert not re.search("rejected this process|TLS failed", pod.log_file.read_text())
    http_count = release.round_count * 2 * len(release.pods)
    print(f"Rotated under {request_count} Java and {http_count} HTTP requests without a failure")


def check_codecs(writer: Pod, launcher: Path, endpoint: str, is_isolated: bool) -> None:
    """Loads snappy and zstd files without any writable temporary directory."""
    environment = {key: os.environ[key] for key in ("PATH", "JAVA_HOME")}
    environment |= {
        variable["name"]: variable.get("value", "") for variable in writer.container["env"]
    }
    for codec in ("snappy", "zstd"):
        (source,) = INPUT_DIRECTORY.glob(f"tables/delta/*.{codec}.parquet")
        file = writer.directory / source.name
        file.write_bytes(source.read_bytes())
        command = writer.create_isolation_prefix() if is_isolated else []
        command += [str(launcher), "publish", "--store=s3://roost/chart", f"--endpoint={endpoint}"]
        subprocess.run(
            [*command, codec, file],
            cwd="/",
            env=environment | {"TMPDIR": "/nonexistent"},
            check=True,
        )


def check_alert_metrics(release: Release) -> None:
    """Checks that a process exports every metric that an alert rule uses."""
    rules = (TEST_DIRECTORY / "../../docs/alerts.yml").read_text()
    metrics = "".join(release.get_text(pod, "/metrics") for pod in release.pods)
    exported_names = set(re.findall(r"^roost_\w+", metrics, re.MULTILINE))
    missing_names = set(re.findall(r"roost_\w+", rules)) - exported_names
    assert not missing_names, f"no process exports {missing_names}"


def start_store(launcher: Path, directory: Path, stack: ExitStack) -> str:
    """Returns the endpoint of a new test store."""
    log_file = directory / "store.log"
    command = [
        str(launcher),
        "store",
        f"--data-directory={directory}/store",
        "--listen=127.0.0.1:0",
    ]
    with log_file.open("w") as log:
        store = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
    stack.callback(store.kill)
    endpoint = re.compile(r"http://127\.0\.0\.1:\d+(?=\D)")
    wait_until(lambda: bool(endpoint.search(log_file.read_text())), "the store listens")
    return str(endpoint.findall(log_file.read_text())[0])


def check_release(tarball: str, directory: Path, stack: ExitStack) -> None:
    (directory / "roost").mkdir()
    subprocess.run(
        ["tar", "-xzf", tarball, "-C", directory / "roost", "--strip-components=1"], check=True
    )
    launcher = directory / "roost/bin/roost"
    # As the Dockerfile does.
    subprocess.run([launcher, "create-aot-cache"], check=True)
    endpoint = start_store(launcher, directory, stack)
    release = Release(create_pods(render_chart(f"endpoint={endpoint}"), directory))
    identity = create_identity(directory / "old")
    release.install_certificate(identity)
    release.write_secret("tls/ca.crt", (identity / "ca.crt").read_text())
    release.write_secret("read/tokens", "old-read")
    release.write_secret("publish/tokens", "old-publish")
    (directory / "hosts").write_text(
        "".join(f"{pod.address} {pod.name}.{PEER_DOMAIN}\n" for pod in release.pods)
    )
    java_options = f"-Djdk.net.hosts.file={directory}/hosts"

    is_isolated = can_isolate_processes()
    print(
        f"Non-root user and read-only root file system: {'on' if is_isolated else 'not permitted'}"
    )
    for pod in release.pods:
        pod.start_process(launcher, java_options, is_isolated)
        stack.enter_context(pod.process)
        stack.callback(pod.process.kill)
    probes = ("startupProbe", "livenessProbe", "readinessProbe")
    wait_until(
        lambda: all(pod.passes_probe(probe) for pod in release.pods for probe in probes),
        "all probes pass",
    )
    wait_until(lambda: all(map(release.sees_all_members, release.readers)), "the fleet forms")
    for pod in release.readers:
        assert "holds no segments" in pod.log_file.read_text()
        assert "holds no segments" in release.get_text(pod, "/readyz")
    assert release.writer.send_request("PUT", "/v1/segments/a", "old-read", b"")[0] == 401
    release.publish_segment("spread", "\n".join(map(str, range(0, 1 << 32, 1 << 21))).encode())
    check_codecs(release.writer, launcher, endpoint, is_isolated)
    for pod in release.readers:
        release.get_text(pod, "/v1/count?q=spread@%3E%3D1")
        assert "warning" not in release.get_text(pod, "/readyz")

    check_alert_metrics(release)
    check_rotation(release, directory, java_options, stack)

    for pod in (release.readers[0], release.writer):
        pod.process.terminate()
        pod.process.wait(pod.spec["terminationGracePeriodSeconds"])


def main() -> None:
    check_manifests()
    check_disk_limit_upgrade()
    check_unusual_values()
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory = Path(name)
        directory.chmod(0o755)
        try:
            check_release(sys.argv[1], directory, stack)
        except Exception:
            for log_file in sorted(directory.glob("*.log")):
                print(f"--- {log_file.name}\n{log_file.read_text()}")
            raise


if __name__ == "__main__":
    main()
