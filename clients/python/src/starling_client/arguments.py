"""Fixes what a call was given, so that its caller may change or reuse that at once."""
import functools
import inspect
import sys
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
    _mark_as_async(call)
    return cast(Call, call)


def _mark_as_async(function: Callable[..., Any]) -> None:
    """A framework that takes it for a plain function would drop its coroutine."""
    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(function)
    else:  # In 3.11 the flag is what `inspect` reads, and it does not change how a call runs.
        function.__code__ = function.__code__.replace(co_flags=function.__code__.co_flags | inspect.CO_COROUTINE)
