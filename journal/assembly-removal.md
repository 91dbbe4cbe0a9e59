# Removing the assembly

The requirement is a system in Go "even if another language would be faster". Release 0.5.0 had 1,220 lines of AVX2 and prefetch assembly, beside complete Go paths with equal output.
3dbed59c is the last commit that has it, and [append-cost.md](append-cost.md) has what each part gained.

The prefetches went with it, because Go has no portable instruction for them. Ordinary loads in their place were not tried.

## Cost

`BenchmarkCodec` of `internal/storage/columnar` on one core of an idle AMD EPYC, 3dbed59c against 5393cef4, alternately three times. MB/s of input:

| Values | Encode, before | After | Decode, before | After |
|---|---|---|---|---|
| Telemetry JSON | 277–352 | 260–283 | 791–853 | 679–705 |
| Orders JSON | 235–247 | 187–204 | 682–699 | 411–541 |
| Protobuf | 143–148 | 128–131 | 353–377 | 309–329 |
| Random | 1,570–1,635 | 1,450–1,540 | 4,103–4,239 | 2,879–4,118 |

By the medians, structured values encode 12 to 20% slower, and decode 15 to 37% slower. One comparison of whole servers, by a model that had not written the code, had about 15% more CPU for batched JSON and no difference for single records.
The dictionary codec of small entries was not timed by itself.
