# Review of decoding on arrival, shared batches and policy isolation

Model-reviewed, by a reviewer who did not write these changes. Read: `decoding_stage`, `decoding_pool`, `observation_decoder`,
`batch_stager`, `shared_buffer`, the isolation and Landlock code, the openpi change and the Python worker. Of `chunk_service` and
`python_policy`, only a part was read. No fault was found.

## Can a policy get a wrong input?

One run on real processes: three listed brains and a joined one with two workers, and 16 arms with JPEG frames of two sizes, whose
grey level changed every 50 ms and was repeated in a raw tensor. The policy compared the two, checked `stack_tensor`, overwrote each
image, kept views of some across later batches, and raised in a tenth of its larger batches. In 40 s, four worker processes were killed,
a brain was stopped four times for 0.7 s, and the joined brain was drained once and killed once.

| Check | Result |
|---|---|
| An image matches its robot and its raw tensor | All 7,406 inputs, in batches of 1 to 8 |
| A kept view is unchanged by later batches | Always |
| Brains alive, and arms on chunks at the end | All. The mean fallback was under 0.005% |

Not tried: the Landlock path, a host without user namespaces, a policy that forks, and a GPU.

## Changed tests

| Change | Verdict |
|---|---|
| `image_decoding_policy_test` is replaced | Each of its five tests has a successor, compared by name and subject only |
| `test_no_descendant_outlives_a_killed_brain` expects an empty secrets directory | Stricter |
| The checker limits a brain's capacity by its decoders | Applies only to scenarios that set `decoders` |

## Remarks

- A request that is refused for its size does not cancel its robot's running job, so an older chunk can follow the refusal. The chunk is valid.
- A policy that keeps views in all four buffers falls back to copying through the socket, without a log line or metric that was found.
