"""A library of the program's, such as one built with -Ofast, changes how the processor treats floats."""

import ctypes
import subprocess

import numpy as np
import pytest

import farline

SOURCE = b"""
#include <fenv.h>
static fenv_t usual;
void change(void) {
    fegetenv(&usual);
    fesetround(FE_UPWARD);
#if defined __x86_64__
    __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040);
#elif defined __aarch64__
    __builtin_aarch64_set_fpcr(__builtin_aarch64_get_fpcr() | 1 << 24);
#endif
}
void change_back(void) { fesetenv(&usual); }
"""


@pytest.mark.parametrize("kind", ["f4", "f8"])
def test_conditions_and_sums_do_not_depend_on_the_callers_float_mode(client, tmp_path, kind):
    path = tmp_path / "modes.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, "-x", "c", "-", "-lm"], input=SOURCE, check=True)
    modes, table = ctypes.CDLL(str(path)), client.create_table(f"floats-{kind}", [("x", kind)], 4)
    x, tiny = table.field("x"), np.finfo(kind).smallest_subnormal
    client.load(table, 0, np.array([tiny, tiny, 0, 1], kind).view(table.dtype))
    false_condition = farline.Update().require(0, x, "==", 0).set(0, x, 7)
    changes = farline.Update().add(1, x, tiny).max(2, x, tiny).add(3, x, 2.0**-60)
    modes.change()
    try:
        outcomes = [bool(client.update(false_condition)), bool(client.update(changes))]
    finally:
        modes.change_back()
    assert (outcomes, client.export(table)["x"].tolist()) == ([False, True], [tiny, 2 * tiny, tiny, 1])
    client.drop_table(table)
