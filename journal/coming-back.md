# Coming back from the redo logs

A power cut lost up to 15 minutes, and even the rest came back only by an operator's command, which had to guess which checkpoint was the newest.
[The design](../docs/design/coming-back.md) has the rules (P10 to P14), and [another entry](stopping-with-a-log.md) has `sync` and stops.
