from types import SimpleNamespace

import pytest

from lhstore._turns import Turns


@pytest.mark.parametrize(("key_bytes", "conflicts"), [(60, 1), (100, 2), (200, 2), (1000, 3), (16_000, 5)])
def test_the_longer_its_keys_the_more_conflicts_before_it_takes_turns_on_all(key_bytes, conflicts):
    turns = Turns(SimpleNamespace())
    turns._ran_seconds = 5
    keys = [(b"%04d" % i, b"c" * (key_bytes - 4)) for i in range(1000)]
    for _ in range(conflicts - 1):
        assert not turns.want_all_if_costly(keys, 1)
    assert turns.want_all_if_costly(keys, 1)
    assert turns.wanted == set(keys)
