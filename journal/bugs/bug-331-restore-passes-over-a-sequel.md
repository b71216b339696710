# Bug 331: after etcd is restored, a plain restore passes over the note of a later checkpoint

A model that tested e279908a found it.
etcd was restored to a time before the last stop, and that stop's folders were away. Every older folder named it as its
sequel, but the restore served the older one with no word. Tables that were dropped before the stop came back in the same way.
The cause is in `restore/choice.rs`. It is open, and `checks/known/restore-passes-over-a-sequel.py` shows it.
