# Bug 159: `farline start` trusted a `--data` that another user owned

A model that tested 1839ed06 found it.

**How it showed.** Another user made `farline` in a shared scratch folder first. They could then move the checkpoints away, and a link of theirs had the supervisor overwrite a private file.

**Cause.** Any folder that existed was taken.

**Fix.** `start`, `node` and `up` call `require_own_folder`, before they read anything there. It looks at the folder, and at every folder and link on the way to it. Nobody else can then put a link in it, so the files need no `O_NOFOLLOW`.

To refuse every folder above that is another user's would shut out those who work in a project's folder. So one is refused only where anybody could have made it.
A folder with the sticky bit is taken, since a freshly mounted scratch disk often has that mode.

**Tests.** `a_folder_in_which_others_can_write_is_refused_and_no_link_there_is_followed` in `cli/tests/start.rs`, and those in `config/src/own_folder.rs`.

**Cost.** A `--data` that a shared group can write to needs `chmod go-w`.

**What is left.** In a `--data` with the sticky bit, another user can still add a folder after the node has started.
