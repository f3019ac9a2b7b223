"""Tells what aiohttp does not: when a request has its connection, and how many bytes of a WebSocket have come."""
import asyncio
from typing import Any, Callable

import aiohttp


class Meter:
    """Give its `tracing` to a session. A request's `trace_request_ctx` may have a function `on_connected`."""

    def __init__(self, on_connected: Callable[[], None]) -> None:
        self.bytes = 0
        self._on_any_connected = on_connected
        self.tracing = aiohttp.TraceConfig()
        self.tracing.on_connection_create_end.append(self._on_connected)
        self.tracing.on_request_end.append(self._on_reply)

    async def _on_connected(self, _: object, context: Any, __: object) -> None:
        self._on_any_connected()
        if context.trace_request_ctx:
            context.trace_request_ctx["on_connected"]()

    async def _on_reply(self, _: object, __: object, ended: aiohttp.TraceRequestEndParams) -> None:
        connection = ended.response.connection
        if ended.response.status == 101 and connection and connection.transport:
            connection.transport.set_protocol(Counting(connection.transport.get_protocol(), self))


class Counting(asyncio.Protocol):
    def __init__(self, inner: Any, meter: Meter) -> None:
        self._inner = inner
        self._meter = meter

    def data_received(self, data: bytes) -> None:
        self._meter.bytes += len(data)
        self._inner.data_received(data)

    def eof_received(self) -> None:
        self._inner.eof_received()

    def connection_lost(self, failure: Exception | None) -> None:
        self._inner.connection_lost(failure)

    def pause_writing(self) -> None:
        self._inner.pause_writing()

    def resume_writing(self) -> None:
        self._inner.resume_writing()
