# Bug 512: `--into` said that nothing was changed after it had replaced its file

The [drawn test of faults at each step](../faults-at-every-step.md) found it. An interrupted run had status 4, as it should, but its message ended with "timed out, and nothing was changed".

**Cause.** The message quoted the error of the last step, whose words are true only of that step.

**Fix.** It gives that step's reason alone, as `Error::into_partial` does.

**Test.** Those in `crates/cli/tests/struck` refuse such words beside status 4.
