# Which picture a frame refers to

## Problem

Congestion and overload drop requests on purpose. If each drop demanded a key frame, overload would add work. The real codec and the
simulated one must share one protocol, or the simulator would prove nothing about the product. The options below were argued, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Who keeps the pictures | The cores, as opaque objects | The codecs' own slots: two implementations of the protocol, and a decoder bound to each robot |
| A picture's id | Its request's sequence, which is unique across boots | A counter of the encoder, which needs its own boot count |
| How the brain confirms | A field in each reply and probe reply | A packet on decoding. It would arrive one batch sooner, but costs a channel access of about 150 us, against 65 us for the larger frame |
| A full store | Rejects new pictures | Evicting the oldest. On a long route that is the one whose confirmation the robot has just received |
| How the brain learns what it may release | The frame names the oldest picture that the robot holds | A window size that both ends must share. A full store then never drains if the robot has dropped the confirmed picture |
| How the robot sees a restart | The answer to a message that it sent after the confirmation names an older picture | An id of the process: eight more bytes in each reply |
| The announcement | The presence of that field | A field of the grant: the ledger would have to know each brain's build and memory |

A robot that has not yet heard from its owner sends JPEG. With 15% loss that was 4 of 2,353 requests.

## Checking

The simulated decoder accepts any reference, and logs the one that it got. With a hash it would refuse a wrong one, and the checker
would see only a refusal. Two planted bugs show that the rule can fail.

A request that is too large to send leaves its sequence to the next one. The first draft would then have held two pictures under one id.

## Limit

`fleetsim` draws each frame's size independently. [The real codec](../policy/video_codec.md) has smaller inter frames, larger key frames, and correlated sizes.
