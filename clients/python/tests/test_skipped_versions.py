"""Version numbers that a restore has skipped."""

import pytest

from roost._versions import require_versions


@pytest.mark.xfail(raises=AssertionError, reason="a known issue: the higher minimum wins")
def test_a_last_seen_version_does_not_hide_a_skipped_minimum() -> None:
    assert "vip@>=3" in require_versions("vip@>=3", {"vip": 1_799_506_637_000_001})
