# A very slow sequencer began a change of map that could wait, and a read took 5.2 s

Found by the simulator's script `failed-once/2100229060.ron`, when [another fix](bug-new-refusal-before-a-dead-writers-update.md) had shifted its traffic. Before that fix, the same faults took over 5 s with 2 of 100 other seeds.

**How it showed.** Two of four members are very slow, and the two others are cut apart for 3.6 s. The map that ends this leaves a slow member as the sequencer. A third of a second after it heard of that map, it proposed the next,
to bring a member back. It sealed the members one slow step at a time, and a prompt witness that wanted to set it aside lost its claim and had to wait for another turn.

**Cause.** The sequencer always had the first turn, however slow it knew itself to be.

**Fix.** A node that has just stood still for 0.2 s lets all the witnesses go first, if the change is not urgent and sets nobody aside (`turn` in `node/reconfig/mod.rs`).

**Test.** That script, unchanged. Its run is the same up to that proposal, and the read now takes under 4.8 s. That is little to spare: the two members that are cut apart still overtake each other's proposals for 2.8 s.

**Cost.** Such a change begins up to 0.6 s later if all the witnesses keep standing still.

**What failed.** The first try held back only the witnesses other than the sequencer, and changed nothing in that run.
