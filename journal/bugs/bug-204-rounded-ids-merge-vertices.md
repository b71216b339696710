# Bug 204: Rounded ids merged, and a point between thousands shrank a weight

A model that tested 1839ed06 found it. This is the graphs' side.

**How it showed.** pandas wrote ids of 19 digits as `1.2345678901234563e+18`, and 300 vertices became 59. Between semicolons, the weights `900` and `1.200` were read as 900 and 1.2.

**Cause.** Text and typed files each had a rule of their own for a rounded id, and that of text knew only a spreadsheet's capital `E`. Every point was taken for a decimal one.

**Fix.** Both now ask `exact_integer` in `crates/files`, as `load` does. The decimal mark is judged there too, from the separator and from the weights of the input's description together with the file's own.
In a list that is sorted by weight, `900` may come only after the first 1,000 lines. It is then refused where it stands.

**Tests.** `a_missing_or_rounded_id_is_no_vertex` and `a_point_that_may_set_off_thousands_is_refused`, in `crates/cli/tests/louvain/vertices.rs`.

**Cost.** A name that only looks like a rounded float needs `--literal-names`.
