# A fork in a transaction's closure let both processes go on with the call

The review of 25be620 saw an addition made twice, since parent and child both committed on the same sockets. An export's sink had
the same flaw.

The client now checks its process id after each run of a closure or sink, and before a transaction's reads. The child gets
`Invalid`, or `ForkedError` in Python, and touches no socket. That costs a system call each time.

The tests are `test_a_child_that_is_forked_in_a_callback_does_not_go_on_with_the_call`, and `fork_midway` in
`bindings/c/tests/bad_input.c`.
