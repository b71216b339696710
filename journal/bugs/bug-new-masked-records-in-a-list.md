# Python stored a masked record that came in a list

**How it showed.** `load`, `load_scattered` and `Update.set_record` took a list of rows of a masked array, and stored what lay under the mask.
For a float field, a gap in an Arrow column became NaN and its other integers were rounded, and so it was with arrays of no dimension in a list. A tester found it.

**Cause.** It is that of [bug 31](bug-31-python-values-changed.md). NumPy looks for one type that suits all the items, and changes them to fit it.
Each earlier fix knew one such change, for one kind of field, and records had none.

**Fix.** Ids, values and records all become arrays in `flat` (`bindings/python/python/farline/_given.py`). Unless the items had the array's type
already, it compares each with what NumPy made of it, and refuses any that is masked or has changed. The special cases have gone. An object that makes its own array,
as a column of Arrow or pandas does, is compared only if that holds a NaN, which is how they show a gap. A NaN that is a value is still stored.

**Tests.** `test_masked_records_in_a_list`, `test_an_item_that_numpy_would_change_to_suit_the_others` and
`test_items_of_different_types_are_taken_if_none_changes`. `test_only_bytes_go_in_a_wide_field_of_bytes` expects the new words of the error.

**Cost.** NumPy's arrays cost nothing more. A list costs one more pass over its types, and one of mixed types a few microseconds for each item.

**A tester found one more.** Arrow fills the gaps of a dictionary column with another item, so `[7, 9, None]` was stored as `[7, 9, 9]`. A column that counts gaps of its own is now compared item by item too. The test has a case for it.
