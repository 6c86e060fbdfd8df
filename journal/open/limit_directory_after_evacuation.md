# A site's directory grows after a zone is evacuated

In [`edge_cloud_10x`](../measurements/zones.md#edge_cloud_10x), the brains that report to a site rose from 29 to 144 on average, and to 241 at most, after two regions
had been evacuated in turn. They had not fallen 17 s after the last fault. No promise was violated. The target is at most twice the 31 of `edge_cloud`.
A fleet of at most six sites is not affected, because its joined brains report to every site anyway.

## Probable cause

This is from the code and the timing, and has no reproduction of its own.

1. An evacuated zone's brains are idle, so each offers itself to two further sites a second.
2. Those sites lack capacity because of the same evacuation, and accept every offer, although they cannot use the zone.
3. Once the zone recovers, each site spreads its robots over all brains that it knows. A brain keeps reporting to a site while it has one lease of it.

## A fix to try

Name the zone in `CapacityOffer`, and accept an offer, or renew `needs_brain`, only while the site fills that zone. Without a shortage, move robots off the brains whose `site_share` is 0.
Both change placement in every large fleet, and need the scale test again.
