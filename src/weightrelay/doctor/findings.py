"""What a check says."""

from dataclasses import dataclass
from typing import Literal


@dataclass(frozen=True)
class Finding:
    subject: str
    # With a warning the node works, though less well, or it couldn't be told whether it will.
    verdict: Literal["ok", "warn", "fail"]
    text: str
    advice: str = ""  # what to do, unless all is well
