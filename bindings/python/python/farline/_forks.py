"""Keeps another thread from forking while this one holds a lock or a pipe of the standard library.

A child would inherit the lock and wait for it for ever, or keep the pipe from ending. For the same reason,
no call of the package imports a module.
"""

import os
import threading

NO_FORK = threading.RLock()
os.register_at_fork(before=NO_FORK.acquire, after_in_parent=NO_FORK.release, after_in_child=NO_FORK.release)
