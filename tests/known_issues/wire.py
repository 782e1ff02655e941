"""Extended query protocol and COPY FROM STDIN on top of the harness's Connection."""

import struct
import sys

from harness import SqlError, log_message

IS_CONTROL = sys.argv[2:3] == ["--control"]


def encode_message(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


def encode_parse(sql, name="", type_oids=()):
    types = struct.pack(f"!H{len(type_oids)}I", len(type_oids), *type_oids)
    return encode_message(b"P", f"{name}\0{sql}\0".encode() + types)


def encode_bind(name="", parameters=(), portal=""):
    """Encodes a Bind message with text parameters and text results."""
    body = f"{portal}\0{name}\0".encode() + struct.pack("!HH", 0, len(parameters))
    for parameter in parameters:
        value = None if parameter is None else str(parameter).encode()
        body += struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value
    return encode_message(b"B", body + struct.pack("!H", 0))


def encode_execute(portal="", row_limit=0):
    return encode_message(b"E", f"{portal}\0".encode() + struct.pack("!i", row_limit))


def encode_statement(sql, parameters=()):
    return encode_parse(sql) + encode_bind("", parameters) + encode_execute()


def run_messages(connection, *messages):
    """Sends `messages` and Sync. Returns the rows and command tags, or the SqlError."""
    connection.socket.sendall(b"".join(messages) + encode_message(b"S"))
    return collect_results(connection)


def collect_results(connection):
    try:
        return list(connection.read_results())
    except SqlError as error:
        return error


def check_result(label, observed, expected):
    """Logs the comparison and returns whether `observed` equals `expected`."""
    is_equal = observed == expected
    log_message(
        "ok       " if is_equal else "VIOLATION",
        label,
        "" if is_equal else f"\n  expected {expected}\n  observed {observed}",
    )
    return is_equal
