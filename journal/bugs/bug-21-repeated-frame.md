# Bug 21: a frame that arrived a second time was carried out

**How it showed.** A proxy repeated one frame during a load. An old batch overwrote a newer one in an inbox, and committed records were lost.
The review of 25be620 found it.

**Cause.** A frame's CRCs did not cover its place on the link.

**Fix.** Both CRCs start from a count of the frames that have gone that way, which itself starts from random bits of the hello. A frame that is
repeated, follows a lost one or comes from another link breaks the link, as any damage does. Only a repeat after exactly a multiple of 2³² frames would pass.

**Tests.** The three tests `a_frame_..._is_not_carried_out` in `crates/transport/tests/transport/damage.rs`.

**Cost.** No byte more on a link. It is part of version 8 of the fabric. Speed was not measured.
