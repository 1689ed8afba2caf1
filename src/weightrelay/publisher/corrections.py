"""This module corrects a version's files to describe the live model, while the trainer waits.

The correction reads the model's layers, so it must finish before `submit` returns. But a version's
files may have to be fetched from the stores. So the files that the version will most likely have
are corrected at once, and the trainer waits for the stores only if those files are unknown.
"""

from weightrelay.errors import BadWeights, Unavailable
from weightrelay.publisher.files import without_quantization
from weightrelay.publisher.previous import Files, Options
from weightrelay.publisher.tensors import Tensors
from weightrelay.runtime.threads import in_thread


class Corrections:
    def __init__(self, options: Options, weights: Tensors) -> None:
        self._correct, self._given, self._weights = options.correct_files, options.files, weights
        self._guess: Files | None = None
        self._corrected: Files | BadWeights = {}

    async def ahead(self, last: Files | None) -> None:
        """Corrects the files that the call gives, or else the `last` version's, if known."""
        self._guess = last if self._given is None else self._given
        if self._correct and self._guess is not None:
            try:
                self._corrected = await in_thread(None, self._correct, self._guess)
            except BadWeights as error:  # The version may turn out not to have these files.
                self._corrected = error
        if not self._correct or self._guess is not None:
            self._weights.let_trainer_go()

    async def of(self, files: Files) -> Files:
        if self._correct and self._guess is None:
            files = await in_thread(None, self._correct, files)
            self._weights.let_trainer_go()
        elif self._correct and files:
            if isinstance(self._corrected, BadWeights):
                raise self._corrected
            if files == self._guess:
                return self._corrected
            if files == without_quantization(self._guess or {}):  # The last version was quantised.
                return without_quantization(self._corrected)
            raise Unavailable("the last version has other files than expected: publish again")
        return files
