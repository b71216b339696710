# The redo log
