"""The judge must pass what is allowed, and name each kind of breach. Run it with `python3 test_judge.py`."""

import json
import re
import unittest

import table
from judge import Judge


def state(*numbers, field="mine", halves=2):
    """What a table holds after these updates."""
    values = [0] * (2 * table.HALF)
    for number in numbers:
        for record, amount in re.findall(r"(\d+)\.\w+\+=(\d+)", table.update(field, number))[:halves]:
            values[int(record)] += int(amount)
    return table.parse(json.dumps([{"id": id, "fields": {field: it}} for id, it in enumerate(values)]))


class Judging(unittest.TestCase):
    def setUp(self):
        """Update 0 is saved, 1 is acknowledged, 2 is refused, and 3 and 4 are unknown."""
        self.judge = judge = Judge()
        judge.begin("mine")
        judge.acknowledge(judge.send())
        judge.confirm(judge.due)
        judge.acknowledge(judge.send())
        judge.refuse(judge.send())
        judge.send(), judge.send()

    def verdict(self, *states):
        """On reads that all began at once."""
        due = self.judge.due
        for it in states:
            self.judge.see(due, it)
        return list(self.judge.broken)

    def test_late_updates_have_digits_of_their_own(self):
        numbers = [0, 511, 512, table.HALF * table.DIGITS - 1]
        self.assertEqual(state(*numbers), ("mine", sum(1 << it for it in numbers), 0))

    def test_unknown_updates_may_happen_or_not(self):
        self.assertEqual(self.verdict(state(0, 1, 3, 4), state(0, 1), state(0, 1, 4)), [])

    def test_each_breach_is_named(self):
        for promise, states in [
            ("a read lacks saved updates", [state(1)]),
            ("a read lacks updates that were acknowledged or seen", [state(0)]),
            ("a refused update has happened", [state(0, 1, 2)]),
            ("an update that nobody sent has happened", [state(0, 1, 5)]),
            ("an update has happened in part or twice", [state(0, 1, 1)]),
            ("an update has happened in part or twice", [state(0, 1, halves=1)]),
            ("two reads each lack updates that the other has", [state(0, 1, 3), state(0, 1, 4)]),
            ("a dropped table or another cluster's is served", [state(0, 1, field="foreign")]),
        ]:
            self.setUp()
            self.assertEqual(self.verdict(*states), [promise])

    def test_what_was_seen_must_stay(self):
        self.assertEqual(self.verdict(state(0, 1, 3)), [])
        self.assertEqual(self.verdict(state(0, 1)), ["a read lacks updates that were acknowledged or seen"])

    def test_an_update_comes_with_those_before_it(self):
        self.judge.roll_back()
        self.assertEqual(self.verdict(state(0, 3)), ["a read has an update without those before it"])

    def test_a_power_cut_may_lose_only_what_was_not_saved(self):
        self.judge.roll_back()
        self.assertEqual(self.verdict(state(0)), [])
        self.assertEqual(self.verdict(state()), ["a read lacks saved updates"])


if __name__ == "__main__":
    unittest.main()
