"""Usage: python client.py PROTOCOL PORT. RedisClientFaultTest describes the input and output."""

import sys

import redis

protocol, port = map(int, sys.argv[1:])
client = redis.Redis("127.0.0.1", port, protocol=protocol, username="test-user", password="any")
for line in sys.stdin:
    name, *ids = line.split()
    try:
        reply = getattr(client, name)("even", *ids)
    except redis.RedisError:
        print("error", flush=True)
    else:
        members = reply if isinstance(reply, list) else [reply]
        values = members if name == "scard" else map(bool, members)
        print(*map(int, values), flush=True)
