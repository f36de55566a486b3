"""A mock of the Kubernetes API, which answers Helm's lookup of StatefulSets."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from pods import Manifest


def create_responses(manifests: list[Manifest]) -> dict[str, Manifest]:
    """Returns discovery documents for the kinds in manifests, and the StatefulSets, by path."""
    groups: list[Manifest] = []
    responses: dict[str, Manifest] = {
        "/version": {"major": "1", "minor": "34", "gitVersion": "v1.34.0"},
        "/api": {"versions": ["v1"]},
        "/apis": {"groups": groups},
    }
    for version, kind in {(manifest["apiVersion"], manifest["kind"]) for manifest in manifests}:
        path = "/api/v1" if version == "v1" else f"/apis/{version}"
        if path not in responses:
            responses[path] = {"groupVersion": version, "resources": []}
            if version != "v1":
                versions = [{"groupVersion": version, "version": "v1"}]
                groups.append({"name": version.split("/")[0], "versions": versions})
        resource = {"name": f"{kind.lower()}s", "kind": kind, "namespaced": True, "verbs": ["get"]}
        responses[path]["resources"].append(resource)
    for manifest in manifests:
        if manifest["kind"] == "StatefulSet":
            name = manifest["metadata"]["name"]
            responses[f"/apis/apps/v1/namespaces/test/statefulsets/{name}"] = manifest
    return responses


@contextmanager
def serve_manifests(manifests: list[Manifest]) -> Iterator[str]:
    """Yields the server's URL."""
    responses = create_responses(manifests)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            response = responses.get(self.path.split("?")[0])
            self.send_response(404 if response is None else 200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(response or {}).encode())

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
