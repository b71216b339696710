# Bug 33: `get --json` printed one f64 in ten with a wrong last digit

A condition on the printed value was then refused for ever. It was found by the review of 25be620.

The text of the value was parsed again by serde_json, which is exact only with its feature `float_roundtrip`. That is now on for
the whole workspace. It makes the parsing of floats in JSON somewhat slower, which was not measured.

The test is `json_has_every_digit_of_a_float`.
