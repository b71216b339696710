# Bug 289: `nan` in an array of names was a vertex

A model that tested 49c0676d found it. NumPy spells a gap among strings as `nan`, and all such gaps became one vertex.

**Cause.** Only the parser of text looked for such words.

**Fix.** Arrays are held to the same rule. Parquet has nulls, so there it applies only to what `astype(str)` makes of a
gap.

**Test.** `strings_with_gaps` in checks/files.

**Cost.** A vertex that really has such a name needs `--literal-names`.
