# Packing under TLS

**The problem.** TLS is the default between machines, and it turned packing off, because a packed length tells how large
the numbers are. On 64 machines a move took 1,528 bytes under TLS and 731 without, and the rates were 1.0 and 1.8 million
a second. The slowest machines' networks fill while their cores are idle.

**The options.**

| | Bytes | What a length shows |
| --- | --- | --- |
| Pack nothing, as before | All of them | No value. |
| Pack as on a plain link | The fewest | A lone read's length gives the size of its few values, to 8 bytes. |
| Pad by a random amount | A few more | The same, once a write has been seen often enough to average the padding out. Not built. |
| **Pack only writes of 1 KiB or more, and round their lengths up** | 3% more than the fewest | How much varies in a write as a whole. |
| Fixed columns, as narrow as the schema allows | Little is saved on fields that are declared wide, as the benchmark's are | No value. Not built, and the agent would have to know the schema. |

A rounded length is a multiple of 128 bytes, and from 4 KiB on it keeps five significant bits. That adds at most a
sixteenth to a long write. The aim was that a length tells nothing of any one value, and no rounding quite gets there: a
write that lies on the edge between two lengths can be tipped by one byte. A template that one value has widened also
lengthens the later rows of its kind. `docs/security.md` says both.

**What it gains by itself.** This is `moves` by the relay on five local nodes, with 4 million records and two workers on
four crowded cores. They are release builds, run in turn on new data, and no run had a wrong answer.

| | Bytes a move | CPU-µs a move | Of those in the nodes | Thousand moves a second |
| --- | --- | --- | --- | --- |
| TLS, not packed (072db184) | 950, 951, 949 | 15.7, 15.5, 14.5 | 10.1, 10.0, 9.3 | 213, 201, 226 |
| TLS, packed and rounded | 533, 532, 533 | 15.1, 16.7, 14.8 | 10.1, 11.0, 9.8 | 242, 200, 221 |
| No TLS, packed tightly | 516, 516 | 14.7, 12.8 | 9.4, 8.3 | 196, 257 |

So it saves 44% of the bytes, for about 2% more CPU, which is within the noise. It gains no rate on one machine, where
bytes are cheap. Writes are shorter among many machines, so rounding will add more there: 64 bytes to a write on average.

**Where the CPU goes.** In a profile of the packed build, packing and unpacking took 5.3% of all processes' time, AES-GCM
4.3%, and checksums under 1%. Copies in user space took 2.8% in the relay and the agents. Packing pays part of its own
cost, since less is then encrypted and copied twice. So it was left as it is.

We had expected one large cost of TLS to stand out, and none did. These were weighed from the profile, and not built:

- Handing rustls's records straight to the socket would save one of five copies, or about half a percent.
- AES-128 in place of AES-256 would save under 1%.
- Over half of the encryption is on the link between a worker and its own machine's relay. Leaving TLS off there would
  save the most, but the manual promises it on every connection.
- Packing that link too would cost more than the encryption that it spares.
