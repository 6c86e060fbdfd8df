# The video codec

## Problem

JPEG filled a Wi-Fi cell at about 72 busy arms. Inter-frame coding had been rejected for three costs: key frames after each loss, a decoder
for each robot, and x264's licence. References to [confirmed pictures](../../../docs/design/video_references.md) remove the first. This entry is about the pixels.

All figures are from a 32-core host at a load of 11 to 35. The clips are a DROID episode (one wrist camera, two fixed ones) and a two-armed
robot of Robo-Dopamine (two wrists, one fixed), at 224 x 224 and 10 Hz with noise of sigma 2. They were H.264 already, and are not in the repository.

## One decoder for all robots

libvpx 1.12 in error-resilient mode carries nothing from frame to frame but its eight reference slots. Both ends load the confirmed picture before
each frame, so a robot's state on a brain is only its pictures, and a discarded encoding is merely a lost frame.

| Hazard, found in libvpx's source | Answer |
|---|---|
| Only three of the eight slots can be loaded, and a frame may name any | The decoder rewrites `refresh_frame_flags` to 0xff. All slots are then one buffer, which one load overwrites |
| A header chooses its size, up to 16,384 squared, or shows an old slot | Only the two headers that the encoder writes pass |
| Surplus bytes are decoded as further frames | The decoder appends a superframe index of one frame |
| A new context accepts no reference before a key frame | It first decodes a gray key frame of zero bits. Encoding one would let a robot make the brain allocate an encoder of any size |
| A context is in an unknown state after an error | It is destroyed. The next request pays for a new one |
| References are copied in multiples of 8 pixels | Pictures are padded to that |

The hash is libsodium's SipHash, which needs no further library. With the color conversion it takes 0.12 ms a picture, against 0.43 for decoding.
TurboJPEG converts the colors, but only repeats chroma samples, so the decoder has libjpeg's triangle filter. That gain was not measured by itself.

libvpx has no coverage instrumentation here, so `video_fuzzer` changes valid frames. It compares two decoders that hold different streams' pixels.

## Speed settings

JPEG's bytes divided by VP9's, summed over six clips, at equal PSNR, without packet overhead:

| Frames | Speed | Quality 30 | 50 | 90 | Encoding, ms a picture |
|---|---|---|---|---|---|
| Inter | 5 | 7.75 | 7.13 | 5.46 | 2.8-3.6 |
| | 6 | 6.95 | 6.58 | 5.41 | 2.1 |
| | 7 | 6.75 | 6.40 | 5.33 | 1.8 |
| | 8 | 6.91 | 6.35 | 5.04 | 1.4-1.7 |
| Key | 5 or 7 | 1.71 | 1.68 | 1.95 | 3.7-4.2 |
| | 8 | 1.50 | 1.46 | 1.70 | 1.9 |

Speed 7 came first. On the wire, two wrists and a fixed camera then gained 3.38, 3.60 and 3.54 at qualities 50, 75 and 90, against a target of 3.5.
Speed 5 gives 3.57, 3.60 and 3.79, for 20% more of the robot's encoding time. Pictures above 352 x 288 are [below](#large-pictures).

Of a 1,560-byte frame's 2,950 bytes on the wire, about 900 are one parity fragment for two or three data fragments.

## Large pictures

At 640 x 480 the two wrists and the fixed camera gained 3.64, 3.25 and 3.76 on the wire over 12 s. The codec alone, on 4 s of the clips, one frame back:

| Change, against speed 7 and `VPX_CBR` | Quality 50 | 75 | 90 | Encoding, ms a picture at 75 | Kept |
|---|---|---|---|---|---|
| None | 3.67 | 3.32 | 3.81 | 7 | |
| Chroma quantizer -15 | 3.78 | 3.44 | 4.12 | 7-8 | Yes, and in all rows below |
| `VPX_VBR` | 3.94 | 3.54 | 4.27 | 7 | Yes. `kf_max_dist` removes its key frames |
| `VPX_VBR`, speed 6 | 4.02 | 3.61 | 4.34 | 9 | Yes |
| `VPX_VBR`, speed 5 | 4.30 | 3.72 | 4.38 | 15 | No |
| The good-quality deadline | 5.40 | 4.13 | 4.95 | 29 | No |
| Every fourth frame 8 quantizers finer | 3.86 | 3.44 | 4.00 | 8 | No |
| Screen content; sharpness 3 | 3.85; 3.72 | 3.33; 3.30 | 3.90; 3.72 | 11; 8 | No |

libvpx's denoiser lost 17% at quality 75. Noise-free input saves only 2% there, so no denoiser can gain more. Sharpening the chroma against the decoder's
triangle filter changed less than 2% at quality 75, and lost up to 28% at 90. Without error resilience, which lost frames need, the gain would be 2%.

**Speed 5 was a wrong guess.** On the busy host it took 60-96 ms of CPU a request, and frames were 12-21% larger than at speed 6. The likely cause: an encoding starts twice
its duration before its request, and so before the previous frame's confirmation.

The wire now gains 3.97, **3.42** and 4.12, and 3.98, 3.43 and 4.22 in a second run. Quality 75 misses the target of 3.5 by 2%. The codec alone has 3.74 there over the whole clips.
The failover's JPEG and key frame take 4% of a run of 12 s. The rest is loss, and parity and request fields, which weigh more beside a small frame.

## What a budget means

| Option | Result |
|---|---|
| Bytes on the wire only | A budget that suits the JPEG for an older brain is five times too large, so congestion would cut it long before a frame shrinks. Not built |
| A size as JPEG, and a limit on the wire | Chosen. It equals the simulator's meaning, and the JPEG is ready as a fallback. Finding the quality costs one JPEG pass, 7% of the encoding |

The quantizers with JPEG's PSNR were 53-55, 39-42, 33-37, 25-30 and 15-19 at qualities 10, 30, 50, 75 and 90. That is 11.5 ln(scale) - 17.4 (- 16.4 with the finer chroma), within about
0.7 dB on each clip. On the tests' sine waves video is 2.2 dB worse than that JPEG. A loop on the measured error would need a JPEG decoding on the robot, and was not built.

The loop that meets the budget, at 1,000 bytes a camera with a key frame every 4 s, over four sets of cameras:

| Size as a function of the quantizer | Passes a frame | Budget used | PSNR of the hardest set, dB |
|---|---|---|---|
| Exponential | 1.9, on rendered frames | 31% | |
| Inverse to the step; power 1.5 for a decrease | 1.40-1.73 | 39-71% | 29.2 |
| The same, with a retry capped at the previous quantizer | 1.43-1.81 | 43-73% | 29.4 |
| Power 2 | 1.29-1.73 | 41-75% | 30.1 |
| **Power 3** | 1.18-1.37 | 57-76% | 30.1 |
| Power 4 | 1.14-1.27 | 59-75% | 29.9 |

The wrong guess was that size depends only on the frame's own quantizer. A finer frame also codes its reference's error, so it overshot, and the loop oscillated.
No frame exceeded that budget. At 750 bytes a camera, key frames did by up to 7.5%, at the coarsest quantizer.

## The time of a key frame

`image_benchmark`, three rendered cameras at quality 75, a request that is due at once; median milliseconds of encoding + decoding:

| Size | JPEG | Key frame | Inter frame |
|---|---|---|---|
| 224 x 224 | 1.0 + 0.6 | 3.6 + 3.8 | 2.9 + 1.0 |
| 640 x 480 | 3.8 + 3.6 | 18.2 + 23.0 | 11.8 + 4.8 |
| 1920 x 1080 | 23.8 + 21.3 | 129.6 + 150.3 | 69.9 + 31.1 |

So a key frame needs no more round trips than JPEG, but more time unless the link is slow. If its encoding would take over 5 ms and the link has spare airtime, a new owner
first gets JPEG, and the key frame is encoded ahead of the next request. At 640 x 480 a failover then took 315 ms in three runs, and 314 and 340 ms with JPEG.
A JPEG that serves as the reference would save that second large request, but needs JPEG decoders that agree bit for bit. It was not built.

## The simulator's model against this codec

Sizes as a fraction of JPEG at the same nominal quality, over the four sets of cameras:

| | Model | Quality 50 | Quality 90 |
|---|---|---|---|
| Reference 100 ms old | 0.25 | 0.10-0.19 | 0.16-0.22 |
| 200 ms | 0.35 | 0.13-0.25 | 0.19-0.27 |
| 300 ms | 0.43 | 0.15-0.29 | 0.21-0.30 |
| 500 ms | 0.50 | 0.18-0.33 | 0.24-0.33 |
| Key frame | 0.50 | 0.55-0.69 | 0.47-0.62 |
| Sigma of an inter frame's logarithm | 0.3 | 0.33-0.50 | 0.19-0.32 |
| Its correlation with the previous frame | 0 | 0.33-0.78 | 0.31-0.82 |
| Sigma of a key frame's | 0.3 | 0.01-0.06 | 0.01-0.08 |

The model is pessimistic for inter frames, whose size grows with about the cube root of the gap. It is optimistic for key frames, by up to 38%, and for runs of large frames.
It charges a key frame for a scene change, which the codec does not need, and it has no encoding time and no JPEG before a slow key frame.
