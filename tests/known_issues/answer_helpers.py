"""Helpers that the scripts of this directory share."""

import struct
import sys

from harness import Cluster, SqlError, log_message

IS_CONTROL = sys.argv[2:3] == ["--control"]


def start_small_cluster(**options):
    """Starts a deployment with one ingest worker, one compute worker and one frontend."""
    return Cluster(ingest_count=1, frontend_count=1, **{"flags": {"coordinator": ["--log-replicas=1"]}, **options})


def encode_message(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


def encode_parse(sql, name=""):
    return encode_message(b"P", f"{name}\0{sql}\0".encode() + b"\0\0")


def encode_bind(name="", parameters=()):
    """Encodes a Bind message of the unnamed portal, with text parameters and text results."""
    body = f"\0{name}\0".encode() + struct.pack("!HH", 0, len(parameters))
    for parameter in parameters:
        value = str(parameter).encode()
        body += struct.pack("!i", len(value)) + value
    return encode_message(b"B", body + b"\0\0")


EXECUTE = encode_message(b"E", b"\0\0\0\0\0")
FLUSH = encode_message(b"H")
CLOSE_PORTAL = encode_message(b"C", b"P\0")
SYNC = encode_message(b"S")


def run_messages(connection, *messages):
    """Sends `messages` and Sync. Returns the rows and command tags, or the SqlError."""
    connection.socket.sendall(b"".join(messages) + SYNC)
    try:
        return list(connection.read_results())
    except SqlError as error:
        return error


def exit_with_verdict(violations):
    for violation in violations:
        log_message("VIOLATION:", violation)
    log_message("the bug showed" if violations else "the bug did not show")
    sys.exit(1 if violations else 0)
