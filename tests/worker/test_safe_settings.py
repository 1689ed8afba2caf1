"""The rule by which every engine's settings are accepted."""

import pytest

from weightrelay.errors import BadConfig
from weightrelay.integrations.safe_settings import changed_settings, check_trusted, unlisted


def test_only_settings_that_left_their_defaults_count() -> None:
    defaults = {"same": 1, "other": 1, "kernel": {"moe": "auto", "linear": "auto"}}
    values: dict[str, object] = {"same": 1, "other": 0, "kernel": {"moe": "x", "linear": "auto"}}
    values |= {"new": False, "unset": None}
    assert list(changed_settings(values, defaults)) == ["other", "kernel.moe", "new"]


def test_a_listed_setting_covers_its_fields_and_no_longer_name() -> None:
    names = ["kernel.moe", "cache.size", "cache.dtype", "enable_lora_x", "max_len"]
    listed = ["kernel", "cache.size", "enable_lora", "--max-len"]
    assert unlisted(names, listed) == ["cache.dtype", "enable_lora_x"]


def test_a_refusal_names_the_settings_and_the_line_that_accepts_them() -> None:
    unknown = ["new_layout", "kernel_config.moe_backend", "ENGINE_FAST"]
    with pytest.raises(BadConfig) as refusal:
        check_trusted("It", unknown, ["ENGINE_FAST"])
    trusted = ["ENGINE_FAST", "--kernel-config.moe_backend", "--new-layout"]
    assert "with --kernel-config.moe_backend, --new-layout, which" in str(refusal.value)
    assert f"trusted_settings = {trusted}".replace("'", '"') in str(refusal.value)
    check_trusted("It", unknown, trusted)
