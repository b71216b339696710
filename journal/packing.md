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

# Templates

**The problem.** On 64 machines a move took 787 bytes, and the aim was 700. The slowest machines' networks fill while their cores are half idle, so bytes matter more there than CPU.
A capture of one uplink among 64 local nodes showed what a word's half byte of length costs: 7 of a record's 66 bytes, and 9 of the 32 in a request for one lock. The second stamp took 2 more.

The table has that capture: 107 writes of requests, and 66 of responses. Times are nanoseconds a word for responses, on one core of a crowded AMD EPYC with AVX-512, and vary by a third from run to run.

| | Bytes of requests | Of responses | Packing + unpacking |
| --- | --: | --: | --- |
| Lengths for each word, as above | 203,552 | 67,136 | 0.42 + 0.22 |
| That and then zlib, with one stream for the link | 133,612 | 54,610 | Not timed. At the usual 30 MB/s it would triple a move's CPU. |
| Templates, finding every row's kind | 173,560 | 56,872 | 4.0 + 1.0 |
| And a record first tries the shortest template of its response | 173,560 | 57,400 | 2.3 + 1.0 |
| **And a line at a time with AVX-512** | 173,560 | 57,400 | 1.9 + 0.8, in a run in which the old way took 0.55 + 0.31 |

Those include the learning. The same writes a second time took 166,048 and 56,480.
On 64 local nodes, six workers beside one node went from **819, 784 and 793 bytes a move to 712, 693 and 683**. That counts the nodes' own traffic, at only 60,000 moves a second. On five nodes it was 589 and 523.

**What it costs.** By arithmetic a move has 150 words, so it should pay 0.3 µs more. Measured, it pays more than that. In three pairs of runs by the relay on four crowded cores, the nodes took 7.6, 6.3 and 4.9 µs a move against 6.2, 5.5 and 4.8.
So a relayed move on one machine is up to a seventh dearer. On 64 machines a move took 31 µs, of which the same would be about 3%, and we chose the bytes. It was not measured on machines of two cores. A link keeps up to 110 KB of templates each way.
A write that cannot be shortened now grows by a byte in 128. The simulator still counts a length for each word, so it now overstates bytes by about a seventh.

**What gave nothing.** Guessing a row's template from the one before, a loop over only the words that vary, and keeping the places of the bytes in registers were all within the noise.
Left to itself with AVX-512, the compiler unpacked with gather instructions, which was slower than word by word.

**What is left.** zlib's lead on requests is probably the hot communities' entries, which repeat only because the benchmark's weights have 127 values. A lock names its slot twice, which is 4 bytes.
