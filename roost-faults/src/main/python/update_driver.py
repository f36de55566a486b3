"""Runs the fault test's calls on the Python client, and injects faults below it, in httpx.

The arguments are the balancer's URL and the writers' URLs. Each input line is a call in JSON, which
runs on its own thread and prints one line. PythonClient.java is the other side.
"""

import contextlib
import json
import os
import ssl
import sys
import threading
import time
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any
from unittest.mock import patch

import httpx

from roost import Client, LoadOptions, RoostError, SegmentVersion

NO_VERSION = -1
FAULT_SECONDS = 2.0
# Shorter than most pauses of a writer.
TIMEOUT_SECONDS = 4.0
RETRY_TIMEOUT_SECONDS = 8.0
OUTCOME_BY_CLIENT_CODE = {"unreachable": "store_unavailable", "invalid_response": "malformed"}


@dataclass
class CallState:
    fault: str
    start_versions: list[int] = field(default_factory=list)
    """The `start_version` parameter of each attempt."""
    load_id: str | None = None
    """The `load_id` parameter of the attempts, which the client may have generated."""
    sent_cancellation: bool = False
    sent_time: float | None = None
    """When the client first read the input or sent a request, except an addition's read."""

    def record_sent_time(self) -> None:
        self.sent_time = self.sent_time or time.monotonic()


current_call: ContextVar[CallState] = ContextVar("current_call")
output_lock = threading.Lock()
send_request = httpx.HTTPTransport.handle_request


def discard_response(transport: httpx.HTTPTransport, request: httpx.Request) -> None:
    with contextlib.suppress(httpx.RequestError):
        send_request(transport, request).close()


def send_with_fault(transport: httpx.HTTPTransport, request: httpx.Request) -> httpx.Response:
    call = current_call.get()
    if request.method == "GET":
        if request.url.params.get("mode") != "add":
            call.record_sent_time()
        return send_request(transport, request)
    if "/loads/" in request.url.path:
        call.sent_cancellation = True
        return send_request(transport, request)
    call.record_sent_time()
    call.load_id = request.url.params["load_id"]
    call.start_versions.append(int(request.url.params.get("start_version", NO_VERSION)))
    if len(call.start_versions) > 1 or call.fault not in ("LOST_RESPONSE", "LATE_REQUEST"):
        return send_request(transport, request)
    delay = 2 * FAULT_SECONDS if call.fault == "LATE_REQUEST" else 0
    threading.Timer(delay, discard_response, (transport, request)).start()
    time.sleep(FAULT_SECONDS)
    raise httpx.ReadTimeout(f"injected {call.fault}")


def iterate_ids(ids: list[int], call: CallState) -> Iterator[int]:
    call.record_sent_time()
    if call.fault == "SLOW_INPUT":
        time.sleep(FAULT_SECONDS)
    yield from ids


def send_update(client: Client, update: dict[str, Any], call: CallState) -> SegmentVersion:
    segment, target_version = update["segment"], update["targetVersion"]
    options = LoadOptions(
        load_id=update["loadId"] if update["sendsLoadId"] else None,
        base=None if update["baseVersion"] == NO_VERSION else update["baseVersion"],
        start_version=None if update["startVersion"] == NO_VERSION else update["startVersion"],
        allow_removals=update["allowsRemovals"] or None,
    )
    match update["kind"]:
        case "QUERY":
            return client.freeze_query(segment, f"{segment}@{target_version}", options)
        case "ROLLBACK":
            return client.roll_back_segment(segment, target_version, options)
        case "DELETE":
            return client.delete_segment(segment, options)
    methods = {"REPLACE": client.publish_ids, "ADD": client.add_ids, "REMOVE": client.remove_ids}
    return methods[update["kind"]](segment, iterate_ids(update["ids"], call), options)


def run_call(client: Client, request: dict[str, Any]) -> None:
    call = CallState(request["fault"])
    current_call.set(call)
    reply = {"callId": request["callId"], "startVersions": call.start_versions}
    try:
        reply["version"] = send_update(client, request["update"], call).version
    except RoostError as error:
        # The balancer reached no writer for the read of the start version, so no load was sent.
        is_bad_gateway = error.message.startswith("HTTP 502 ") and not call.start_versions
        code = "unreachable" if is_bad_gateway else error.code
        reply.update(code=OUTCOME_BY_CLIENT_CODE.get(code, code), message=str(error))
    except Exception as error:
        reply.update(code="malformed", message=repr(error))
    end_time = time.monotonic()
    reply["loadId"] = call.load_id
    reply["sentCancellation"] = call.sent_cancellation
    reply["microsSinceSent"] = int((end_time - (call.sent_time or end_time)) * 1e6)
    with output_lock:
        print(json.dumps(reply), flush=True)


def create_client(writers: list[str]) -> Client:
    return Client(
        writers=writers,
        publish_token=os.environ["ROOST_PUBLISH_TOKEN"],
        check_timeout=TIMEOUT_SECONDS,
        timeout=TIMEOUT_SECONDS,
        retry_timeout=RETRY_TIMEOUT_SECONDS,
        ssl_context=ssl.create_default_context(cafile=os.environ["ROOST_TLS_CA"] or None),
    )


def main() -> None:
    with (
        create_client(sys.argv[1:2]) as balancer_client,
        create_client(sys.argv[2:]) as writer_client,
        patch.object(httpx.HTTPTransport, "handle_request", send_with_fault),
    ):
        for request in map(json.loads, sys.stdin):
            client = balancer_client if request["fault"] == "BALANCER" else writer_client
            threading.Thread(target=run_call, args=(client, request), daemon=True).start()


if __name__ == "__main__":
    main()
