# Late chunks on a cellular path whose round trip exceeds the horizon

- **Symptom:** seed 20088062, P5. One brain sent 45 late chunks of 140, and then 53 of 149, within 5 s.
- **Cause:** an access point was down for 14 s, and its four arms used a cellular path of 400 ms each way, at a horizon of 800 ms. Their chunks took
  847 to 1006 ms from the observation, and were requested for a start after 443 to 467 ms. In a sample at 19 s, the brain's part was under 55 ms, and the two
  arms on Wi-Fi got their chunks in 53 to 77 ms. So the path made the chunks late, not an overload.
- **Open:** the brain computes chunks that cannot arrive in time, and the check counts them against P5. It was not established whether the arm's
  request tells the brain enough to refuse them. Neither the product nor the check was changed.
