# Bug 210: An edge list with texts of two lines was refused

A model that tested 1839ed06 found it. This is the graphs' side.

**How it showed.** A CSV file under `source,target,note`, whose notes each had a line break, was refused for not having two vertices.

**Cause.** The sample was split line by line, so no separator fitted most of it.

**Fix.** Each separator's reading of the sample joins the lines of an open quote. Comments are dropped after that and not before, since a note's second line may be empty or begin with `#`. A header may take several lines too.

**Test.** `a_row_may_take_several_lines`, in `crates/cli/tests/louvain/describing.rs`.

**Cost.** None.
