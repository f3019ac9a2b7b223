"""An asyncio client for Starling. Operations and queries are the JSON of the HTTP interface, as typed dicts."""
from .client import Starling
from .fences import Event, Events, FenceOp, FenceResult
from .listing import ListedWatch, WatchList
from .messages import Filter, Mark, Member, Query, Remove, Result, StaleCause, StarlingError, Update, Write, WriteResult
from .spaces import Space, SpaceLimits
from .watch import Watch

__all__ = [
    "Filter", "Mark", "Member", "Query", "Remove", "Result", "Starling", "StarlingError", "Update", "Watch", "Write",
    "WriteResult", "Event", "Events", "FenceOp", "FenceResult", "Space", "SpaceLimits", "StaleCause",
    "ListedWatch", "WatchList",
]
