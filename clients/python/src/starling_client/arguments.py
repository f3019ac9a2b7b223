"""Fixes what a call was given, so that its caller may change or reuse that at once."""
import functools
import inspect
from collections.abc import Iterable, Mapping
from typing import Any, Callable, TypeVar, cast

Call = TypeVar("Call", bound=Callable[..., Any])
SCALARS = (str, int, float, bytes)


def copy_of(value: Any) -> Any:
    """Shares no container with the value."""
    if isinstance(value, SCALARS):
        return value
    if isinstance(value, (dict, Mapping)):
        return {name: each if isinstance(each, SCALARS) else copy_of(each) for name, each in value.items()}
    if isinstance(value, (list, tuple)):
        return [copy_of(each) for each in value]
    return copy_of(dict(value)) if hasattr(value, "keys") else value


def _fixed(argument: Any) -> Any:
    """A generator may yield one dict many times, so each is copied as it comes."""
    is_series = isinstance(argument, Iterable) and not isinstance(argument, (str, bytes, Mapping))
    return [copy_of(each) for each in argument] if is_series else copy_of(argument)


def copies_arguments(method: Call) -> Call:
    """A coroutine's own body would be too late, since it runs only once it is awaited."""
    @functools.wraps(method)
    def call(self: object, *given: Any, **named: Any) -> Any:
        return method(self, *map(_fixed, given), **{name: _fixed(each) for name, each in named.items()})
    # From Python 3.12 on, code that asks can still tell that it must be awaited.
    return cast(Call, getattr(inspect, "markcoroutinefunction", lambda same: same)(call))
