# On two cores, and without root

## Two cores

`scripts/check` in a fresh clone, under `taskset` to two cores of a shared machine, took 23.5 minutes, of which about
half was compiling. That was commit 2a67775. It passed, and so did 0892194, in 17 minutes with the libraries already built.

The first try hung, but not for want of cores. A script's background jobs ignore SIGINT, `farline up` inherited that, and
`an_interrupted_up_leaves_nothing` waited for ever for it to end. A command that is told to ignore a signal should, so the
test now starts it with the default, as a terminal does. What it requires is the same.

## Without root

**Not run:** a build as another user. The only Rust toolchain at hand could be read by root alone.

What was run:

- As root and under `strace`: the README's `cargo run`, `cargo install`, `python3 -m venv`, `pip install`, `make install`,
  and the MPI example, with the places to install in moved to a scratch folder. They wrote in the checkout, those places,
  `~/.cargo` and the temporary folder. Open MPI also uses `/dev/shm`.
- As `nobody`, from programs that root had built: the tests `operating`, which has the examples of the README and the guide,
  `local`, `client`, `checkpoints`, `security`, `etcd` and `louvain`. All passed.

`scripts/check` used to call `sudo` wherever that existed, which on a shared machine asks for a password and then refuses.
It now does so only if no password is needed, and otherwise prints the command for an administrator.
