"""Runs the pods of rendered manifests as local processes, each on its own loopback address."""

import http.client
import os
import socket
import ssl
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Manifest = dict[str, Any]

# In a private mount namespace, leaves only the directory $0 writable.
READ_ONLY_SCRIPT = """
mount --bind "$0" "$0"
mount -o remount,bind,ro /
mount -o remount,bind,ro "$(findmnt -n -o TARGET --target /tmp | tail -n 1)"
test ! -w /tmp
exec "$@"
"""


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


def can_isolate_processes() -> bool:
    """Returns whether this user may create mount namespaces and change the user id."""
    return subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0


class Pod:
    """One process. Secret volumes map to directories under `work_directory`/secrets."""

    def __init__(self, name: str, address: str, spec: Manifest, work_directory: Path) -> None:
        self.name = name
        self.address = address
        self.spec = spec
        (self.container,) = spec["containers"]
        self.port: int = self.container["ports"][0]["containerPort"]
        self.directory = work_directory / name
        self.secrets_directory = work_directory / "secrets"
        self.log_file = work_directory / f"{name}.log"

    def start_process(self, launcher: Path, java_options: str, is_isolated: bool) -> None:
        environment = {key: os.environ[key] for key in ("PATH", "JAVA_HOME")}
        replacements = {"0.0.0.0": self.address}
        for variable in self.container["env"]:
            if "value" in variable:
                environment[variable["name"]] = variable["value"]
            else:
                assert variable["valueFrom"]["fieldRef"]["fieldPath"] == "metadata.name"
                replacements[f"$({variable['name']})"] = self.name
        volumes = {volume["name"]: self.create_volume(volume) for volume in self.spec["volumes"]}
        for mount in self.container["volumeMounts"]:
            if mount["mountPath"] == "/tmp":
                environment["TMPDIR"] = str(volumes[mount["name"]])
            else:
                replacements[mount["mountPath"]] = str(volumes[mount["name"]])
        environment["ROOST_JAVA_OPTS"] = java_options
        command = [str(launcher)]
        for argument in self.container["args"]:
            for placeholder, value in replacements.items():
                argument = argument.replace(placeholder, value)
            command.append(argument)
        with self.log_file.open("w") as log:
            self.process = subprocess.Popen(
                (self.create_isolation_prefix() if is_isolated else []) + command,
                cwd="/",
                env=environment,
                stdout=log,
                stderr=log,
            )

    def create_isolation_prefix(self) -> list[str]:
        assert self.container["securityContext"]["readOnlyRootFilesystem"]
        security = self.spec["securityContext"]
        user = [f"--reuid={security['runAsUser']}", f"--regid={security['runAsGroup']}"]
        unshare = ["unshare", "--mount", "sh", "-ec", READ_ONLY_SCRIPT, str(self.directory)]
        return [*unshare, "setpriv", *user, "--clear-groups", "--no-new-privs"]

    def create_volume(self, volume: Manifest) -> Path:
        if "secret" in volume:
            return self.secrets_directory / str(volume["secret"]["secretName"])
        directory = self.directory / str(volume["name"])
        directory.mkdir(parents=True)
        directory.chmod(0o777)
        return directory

    def send_request(
        self,
        method: str,
        path: str,
        token: str = "",
        body: bytes | None = None,
        authority: Path | None = None,
    ) -> tuple[int, str]:
        """Uses a new connection, which trusts `authority`, or by default the TLS secret's."""
        context = ssl.create_default_context(
            cafile=authority or self.secrets_directory / "tls/ca.crt"
        )
        connection = http.client.HTTPConnection(self.address, self.port)
        with (
            socket.create_connection((self.address, self.port), timeout=60) as plain_socket,
            context.wrap_socket(plain_socket, server_hostname="roost-reader") as connection.sock,
        ):
            connection.request(
                method, path, body, {"Authorization": f"Bearer {token}"} if token else {}
            )
            response = connection.getresponse()
            return response.status, response.read().decode()

    def passes_probe(self, probe: str, authority: Path | None = None) -> bool:
        assert self.process.poll() is None, f"{self.name} exited"
        request = self.container[probe]["httpGet"]
        assert request["scheme"] == "HTTPS"
        try:
            return self.send_request("GET", request["path"], authority=authority)[0] == 200
        except OSError:
            return False


def create_pods(manifests: list[Manifest], work_directory: Path) -> list[Pod]:
    pods: list[Pod] = []
    for manifest in manifests:
        if manifest["kind"] in ("StatefulSet", "Deployment"):
            for index in range(manifest["spec"]["replicas"]):
                name = f"{manifest['metadata']['name']}-{index}"
                spec = manifest["spec"]["template"]["spec"]
                # The process id gives concurrent runs different addresses.
                address = f"127.{os.getpid() // 256 % 254 + 1}.{os.getpid() % 256}.{len(pods) + 1}"
                pods.append(Pod(name, address, spec, work_directory))
    return pods
