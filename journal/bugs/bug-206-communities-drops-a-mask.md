# Bug 206: `farline.communities` dropped a mask

A model that tested 1839ed06 found it.

**How it showed.** The values under a masked array's mask were used as weights.

**Cause.** The edges and `weights` went through `np.asarray`.

**Fix.** Both go through `unmasked`, like all other arguments. A list of masked rows or items is stacked first, since `asarray` drops those masks too. An array of 3 by 3 that is symmetric, or has only zeros on its
diagonal, is now refused as well, because it may be a matrix. Refusing every such shape would have turned away any three weighted edges.

**Test.** `test_a_masked_item_is_refused_and_so_is_an_array_that_may_be_a_matrix`, in `bindings/python/tests/test_communities.py`.

**Cost.** A list is gone through once more.
