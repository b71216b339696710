# Where the documents of 1839ed06 disagreed

A model listed 24 places (X) where two pages disagreed, and 21 (G) where a page promised less than the brief or an earlier page
did. This says how each was settled. Where the system was wrong, the system was changed, or the bug is a known issue.

| Places | What they were about | How they were settled |
|---|---|---|
| X1, G3 | Both sides served after etcd was restored. | Bug 157 is fixed, and the known issues begin with the wrong answers that are left. |
| X2, G1, G9 | An update was lost though a former holder survived. | It is a known issue again. Bug 193 has the argument that nobody can vouch for that copy. |
| X3, G2, G10 | A salvage from lagging members lost more. | No member lags now (bug 191). |
| X4, X5 | What a restore never does. | The page names `--confirm-ended`, and speaks of one cluster's checkpoints. Unrelated ones are refused (bug 145). |
| X6, X12, G11 | Which checkpoints go for room. | Bugs 147 and 148 are fixed. Such a failure has status 4. The page and the help agree. |
| X7, X8, G4, G13, G15 | What a pause is. | There is one definition (bug 189), and a hidden pause is found (bug 190). A program's own work is still no pause. |
| X9, G14 | A copied virtual machine. | The unit shows the device (bug 161), and the limit names the harm. |
| X10, X16, X17, X20, G5, G6, G18 | Waits of over 5 s, overload and snapshots. | These are bugs 215 to 221. |
| X11 | Not every command has `--json`. | The guide says so. To add it would be a feature. |
| X13, X14 | What kept a checkpoint or a stop from happening. | Bugs 150 and 151 are fixed. |
| X15 | The Slurm job keeps everything on one file server. | Its page says what follows from that. |
| X18, X19 | When reads need etcd, and how to switch TLS. | The pages agree. |
| X21, X22 | Calls that only Rust has, and C's export. | The guide and C's page list them. |
| X23 | The default memory passed a control group's limit. | Bug 194 is fixed. |
| X24 | A member that is killed before all have come. | The examples say from when that is safe. |
| G7, G20, G21 | Rates. | They wait for work on speed. |
| G8 | The means differ from the brief's. | The design gives the reasons, and no answer depends on them. |
| G12, G17 | Scheduled checkpoints, and a lost part's file. | Both were released as they are described, and the changelog has the steps. |
| G16 | A last line without an ending. | Editors save files so, and nothing tells one from a cut file. It is a known issue. |
| G19 | Sentences that had been dropped. | The one on lost records is back. The commands' own output shows the other two. |
