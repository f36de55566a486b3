"""Two writers behind an nginx that resends requests, and a faulty link to the first one."""

import signal
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from http.client import HTTPResponse
from pathlib import Path

import httpx

from cluster import Cluster, Service, find_free_port, wait_until

NGINX_CONFIGURATION = """
daemon off;
master_process off;
user root; # It only replaces a default group that may not exist. No process changes its user.
pid nginx.pid;
events {}
http {
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream writers { server 127.0.0.1:%d max_fails=0; server 127.0.0.1:%d backup; }
  server {
    listen 127.0.0.1:%d;
    location = /readyz { return 200; }
    location / { proxy_pass http://writers; proxy_next_upstream error timeout non_idempotent; }
  }
}
"""


@dataclass
class StalledCopy:
    """A request that nginx has sent to the paused first writer, which never sees a close."""

    writer: Service
    nginx_connection: socket.socket
    writer_connection: socket.socket
    response: Future[httpx.Response]

    def resume_writer(self) -> int:
        """Returns the status of the first writer's response, which nginx does not receive."""
        self.writer.process.send_signal(signal.SIGCONT)
        response = HTTPResponse(self.writer_connection)
        response.begin()
        return response.status

    def trigger_resend(self) -> httpx.Response:
        """Ends nginx's side of the link, and returns the second writer's response."""
        self.nginx_connection.close()
        return self.response.result()


class Balancer:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.first, self.second = (cluster.launch_service("writer") for _ in range(2))
        self.link = socket.create_server(("127.0.0.1", 0))
        self.link.settimeout(180)
        port = find_free_port()
        ports = (self.link.getsockname()[1], self.second.port, port)
        (directory / "nginx.conf").write_text(NGINX_CONFIGURATION % ports)
        command = ["nginx", "-p", str(directory), "-c", f"{directory}/nginx.conf", "-e", "stderr"]
        cluster.processes.append(subprocess.Popen(command))
        http = httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=180, trust_env=False)
        self.nginx = Service(port, cluster.processes[-1], http)
        wait_until(lambda: all(item.is_ready() for item in (self.first, self.second, self.nginx)))

    @contextmanager
    def stall_request(self, method: str, target: str, body: str) -> Iterator[StalledCopy]:
        self.first.process.send_signal(signal.SIGSTOP)
        try:
            with ThreadPoolExecutor() as executor:
                response = executor.submit(self.nginx.http.request, method, target, content=body)
                with (
                    self.link.accept()[0] as incoming,
                    socket.create_connection(("127.0.0.1", self.first.port), 180) as outgoing,
                ):
                    request = b""
                    while not request.endswith(b"\r\n\r\n" + body.encode()):
                        request += incoming.recv(1)
                    outgoing.sendall(request)
                    yield StalledCopy(self.first, incoming, outgoing, response)
        finally:
            self.first.process.send_signal(signal.SIGCONT)
