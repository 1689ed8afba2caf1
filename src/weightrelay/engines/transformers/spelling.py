"""The text of tokens as they come, in whole characters."""

from collections.abc import Callable

_KEPT_TOKENS = 11  # Some tokenizers spell a token by what comes before it.
_CHARACTER_TOKENS = 4  # at most, for one that is spelled in bytes
_PARTIAL = "\ufffd"  # The rest of this character is in a later token.


class Speller:
    def __init__(self, decode: Callable[[list[int]], str], prompt_ids: list[int]) -> None:
        self._decode = decode
        self._spelled, self._unspelled = prompt_ids[-_KEPT_TOKENS:], list[int]()
        self.pending = ""  # what the text would end with, if no more tokens came

    def add(self, token: int) -> str:
        """The text that is new, up to its last whole character."""
        self._unspelled.append(token)
        self.pending = ""
        lead, text = self._with_lead()
        ids = lead + self._unspelled
        if text.endswith(_PARTIAL) and (rescued := self._after_invalid_bytes(ids)):
            return rescued
        # A prompt of token ids may end inside a character, which is then the reply's.
        at = len(lead)
        while (before := self._decode(ids[:at])).endswith(_PARTIAL) and self._parts_a_character(
            ids, at
        ):
            at -= 1
        if not text.startswith(before):
            before = before.rstrip(_PARTIAL)
        start = max(len(before), len(self._decode(ids[:-1]).rstrip(_PARTIAL)))
        if text.endswith(_PARTIAL):
            new = text.rstrip(_PARTIAL)[start:]
            self.pending = text[start + len(new) :]
            return new
        self._spelled, self._unspelled = ids[-_KEPT_TOKENS:], []
        return text[start:]

    def _after_invalid_bytes(self, ids: list[int]) -> str:
        """With byte fallback, an invalid byte spoils the rest of its run of bytes. If the last
        tokens spell a character by themselves, this gives it, and forgets what came before."""
        for count in range(1, _CHARACTER_TOKENS + 1):
            last = ids[-count:]
            # Twice, since a tokenizer may drop a space that begins a text.
            character = self._decode(last * 2)[len(self._decode(last)) :]
            if not character:  # It was skipped.
                break
            if _PARTIAL not in character:
                invalid = self._decode(self._unspelled[:-count])
                self._spelled, self._unspelled = last, []
                return invalid[len(invalid.rstrip(_PARTIAL)) :] + character
        return ""

    def _with_lead(self) -> tuple[list[int], str]:
        """The last few spelled tokens, and their text with the unspelled. Begun inside a character,
        a tokenizer with byte fallback would spoil every byte that follows."""
        tried = []
        for more in range(_CHARACTER_TOKENS):
            lead = self._spelled[more - _KEPT_TOKENS :]
            tried.append((lead, text := self._decode(lead + self._unspelled)))
            if not text.startswith(_PARTIAL):
                return lead, text
        return min(tried, key=lambda it: it[1].count(_PARTIAL))

    def _parts_a_character(self, ids: list[int], at: int) -> bool:
        """Half a character looks like a true U+FFFD, but then the other half makes more of them."""
        whole, *parts = (self._decode(it).count(_PARTIAL) for it in (ids, ids[:at], ids[at:]))
        return sum(parts) > whole
