# Cheaper packing

**The problem.** In a profile of `moves` by the relay, packing and unpacking took 0.56 of a move's 8 µs.

All figures are nanoseconds a word, the best of 300 timings of 3,003 words like those of the benchmark's slots, on one AMD EPYC core with AVX-512.
The other levels were forced on the same core. No ARM processor was tried. Each cell is packing + unpacking.

| | AVX-512 | AVX2 | SSE4.2 | SSE2 |
| --- | --- | --- | --- | --- |
| Word by word, as it was | 0.79 + 0.45 | the same | the same | the same |
| One portable body, on `fearless_simd`'s `compress` and `expand` | 0.30 + 0.16 | 0.93 + 0.65 | 1.54 + 0.84 | 4.39 + 5.83 |
| That with AVX-512, and elsewhere a table of shuffles to unpack each pair | 0.36 + 0.13 | 0.75 + 0.29 to 0.55 | 0.80 + 0.30 | 0.80 + 3.88 |
| And lengths by vector, with one store for each word | 0.36 + 0.12 | 0.86 + 0.31 | 0.95 + 0.48 | 1.02 + 3.92 |

**Chosen: whole lines with AVX-512, and word by word elsewhere.** That is 2.6 times cheaper where it applies, and gains nothing elsewhere.
The bytes are the same as before, and there is no unsafe code.

We expected the one portable body to win everywhere. It lost on all but AVX-512. The table of shuffles saves an eighth with AVX2, but costs four times as much
on a virtual machine that shows only SSE2, and would be a third way to keep right. Counting the lengths with a vector's `count_ones` doubled the time of packing.

## Not built: shorter headings

By arithmetic, a request's heading, its response's and the name of its queue take about 50 packed bytes, and on 64 machines a move has about one of each.
A table of each link's recent keys and queues would bring them to about 23. That is under 3% of the 1,050 bytes that a move took there.
Five of the benchmark's twelve words are random checks, so its reads alone keep about 530 bytes, however they are framed.
