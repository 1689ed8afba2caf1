"""A version's files are made from the model before the trainer may change it."""

import asyncio
from unittest.mock import Mock

import pytest

from weightrelay import BadWeights, Unavailable
from weightrelay.publisher.corrections import Corrections
from weightrelay.publisher.previous import Files, Options

FILES = {"config.json": b"{}"}


def corrected(
    given: Files | None, known: Files | None, actual: Files, fails: bool = False
) -> Files:
    weights = Mock()

    def correct(files: Files) -> Files:
        assert not weights.let_trainer_go.called
        if fails:
            raise BadWeights("no settings describe it")
        return files | {"corrected": b""}

    async def publish() -> Files:
        corrections = Corrections(Options(files=given, correct_files=correct), weights)
        await corrections.ahead(known)
        assert weights.let_trainer_go.called == (given is not None or known is not None)
        files = await corrections.of(actual)
        assert weights.let_trainer_go.called
        return files

    return asyncio.run(publish())


@pytest.mark.parametrize(("given", "known"), [(FILES, None), (None, FILES), (None, None)])
def test_the_model_is_never_read_after_the_trainer_has_gone_on(
    given: Files | None, known: Files | None
) -> None:
    assert corrected(given, known, FILES) == FILES | {"corrected": b""}
    with pytest.raises(BadWeights):
        corrected(given, known, FILES, fails=True)


def test_a_wrong_guess_at_the_files_publishes_no_wrong_ones() -> None:
    assert corrected(None, FILES, {}, fails=True) == {}
    with pytest.raises(Unavailable):
        corrected(None, FILES, {"config.json": b"{ }"})
    quantised = {"config.json": b'{"quantization_config": {}}'}
    assert corrected(None, quantised, FILES) == FILES | {"corrected": b""}
