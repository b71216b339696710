# Bug 304: some ordinary graphs are refused

A model that tested the fixes of bugs 285 to 289 found it, by comparing 89 files on two builds. The commonest is a frame with
unusual titles whose index repeats, as after `concat`. Others are a weighted tree as an array, and a comment such as
`# count of calls`. Each refusal names the option that reads the file. It is open, and has no test.
