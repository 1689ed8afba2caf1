"""What the model is to learn: to use three given words in one short sentence."""

import random
import re

from openai.types.chat import ChatCompletionMessageParam

MAX_TOKENS = 16
MIN_WORDS = 8
WORDS = """
    apple baby ball beach bird boat book bread bridge cake car cat chair child city cloud doctor dog
    door farm fire fish flower forest friend garden hat hill horse house island king lake letter
    milk moon music night queen rain river road school ship snow song star storm sun table teacher
    train tree village water wind window winter
"""


def draw() -> list[str]:
    return random.sample(WORDS.split(), 3)


def messages(words: list[str]) -> list[ChatCompletionMessageParam]:
    return [
        {"role": "system", "content": "Be brief."},
        {"role": "user", "content": f"Write one short sentence with: {', '.join(words)}."},
    ]


def reward(words: list[str], reply: str, finished: bool) -> float:
    """The share of the words used: less for a bare list, and half if the tokens ran out."""
    written = re.findall(r"[a-z]+", reply.lower())
    used = len(set(written) & set(words)) / len(words)
    return used * min(1.0, len(written) / MIN_WORDS) * (1.0 if finished else 0.5)
