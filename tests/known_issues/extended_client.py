"""Extends the harness with the extended protocol, COPY FROM STDIN and serving workers."""

import struct

import harness
from harness import SqlError


def encode_message(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


class Session(harness.Connection):
    def __init__(self, *arguments, **settings):
        self.statement_names, self.statement_count, self.partial_results = {}, 0, []
        super().__init__(*arguments, **settings)

    def send_bytes(self, data):
        try:
            self.socket.sendall(data)
        except OSError as error:
            raise SqlError("08006", repr(error))

    def collect_results(self):
        self.partial_results = results = [[]]
        for item in self.read_results():
            results.append([]) if isinstance(item, str) else results[-1].append(item)
        return results[:-1]

    def copy_from_text(self, sql, text):
        self.send_bytes(
            encode_message(b"Q", sql.encode() + b"\0") + encode_message(b"d", text.encode()) + encode_message(b"c")
        )
        return self.collect_results()
