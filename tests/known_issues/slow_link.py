"""Replaces the harness's proxies with ones that limit the bandwidth between the tools and the nodes, in each direction."""

import asyncio
import re
import signal
import time

import harness

CHUNK_BYTES = 16384


def limit_tool_bandwidth(bytes_per_second):
    """Applies to clusters that are created later with use_proxies=True. Connections between nodes are not limited."""

    def run_proxies(host, routes, control, _):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        idle_times = {"upload": 0, "download": 0}

        async def copy_stream(reader, writer, direction, data=b""):
            try:
                while data := data or await reader.read(CHUNK_BYTES if direction else 1 << 18):
                    if direction:
                        idle_times[direction] = (
                            max(idle_times[direction], time.monotonic() - 0.01) + len(data) / bytes_per_second
                        )
                        await asyncio.sleep(idle_times[direction] - time.monotonic())
                    writer.write(data)
                    await writer.drain()
                    data = b""
            except OSError:
                pass
            writer.close()

        async def forward_connection(reader, writer, port):
            try:
                hello = await reader.read(CHUNK_BYTES)
                target_reader, target_writer = await asyncio.open_connection(host, port)
            except OSError:
                return writer.close()
            is_tool = not re.search(rb"(coordinator|ingest|compute|frontend)-\d\d", hello)
            await asyncio.gather(
                copy_stream(reader, target_writer, is_tool and "upload", hello),
                copy_stream(target_reader, writer, is_tool and "download"),
            )

        async def serve_routes():
            for _, port, target_port in routes:
                await asyncio.start_server(lambda r, w, p=target_port: forward_connection(r, w, p), host, port)
            control.send(True)
            await asyncio.Event().wait()

        asyncio.run(serve_routes())

    harness.run_proxies = run_proxies
