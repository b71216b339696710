# Guarded entries

[`model/guarded`](../model/guarded/README.md) checks their rules. The store does not use them.
