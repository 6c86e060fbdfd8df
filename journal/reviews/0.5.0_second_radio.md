# Review of the second radio

The reviewer read commit d05b1ec7 and its fixes up to 7c73ddbe, and ran the guide's example as a real process with two veth devices and three brains.
One run of each step, on a busy host.

| Fault | Fallback, ms | Result |
|---|---|---|
| Wi-Fi drops only the downlink; its link goes down | 0; 0 | On the modem after 0.2 s, and back 1.2-1.7 s after the repair |
| Wi-Fi dies while the arm is paused for 2 s | 105 after the pause | On the modem |
| The modem dies too, and returns | 85 after its return | The same owner |
| Wi-Fi and the owner die together | 0 | One change of owner |
| Wi-Fi drops packets above 260 bytes, for 10 s | 0 | Three trials of Wi-Fi, at doubling intervals |
| The arm is paused with both devices healthy | 65 after the pause | No change |

## Finds

The author has [fixed all four](../decisions/link/second_radio.md#after-the-review). The reviewer did not run the fixes.

| Find | Evidence |
|---|---|
| With all brains stopped, the arm moves to the metered device after 0.8 s and stays there | 2.6 kB/s, or 227 MB a day |
| Below half of its budget a backup gets no probe, so a dead one stays `ready` | Read |
| The start of any `cellular_outage` restarts the checker's clock for P4, even for an arm on working Wi-Fi | Read |
| `is_metered` on a Wi-Fi device turns off the rules against a collapse | Read |

The other changes of the checker are stricter than before: a gap of Wi-Fi excuses fallback only while the cellular path is down too.
