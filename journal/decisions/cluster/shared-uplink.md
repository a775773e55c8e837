# Hosted sites share one uplink

**Problem.** With 20 hosted sites behind 256 kbit/s, 0.4.0 sent 7 MB in 210 s and got no acknowledgement for uploads of 1.5 MB in all. Plain TCP needs 65 to 88 s.
The sockets took each body at once, so every request seemed idle. Each site then pinged on new TLS connections, and abandoned its upload after 18 s.

**Decision.** The agents of one process share two things, unless the node is on the same machine:

- An upload starts only while fewer are in progress than were acknowledged in the last 4 s, or than two. On a saturated link an upload then takes about 4 s. On a fast one the number doubles with each round trip.
- A node that has just answered any of the sites gets no ping.

In one run of the same case, all 20 uploads were acknowledged and the round published after 97 s, with 3.3 MB on the link. The two changes were not measured separately.
With 120 sites on 1 Mbit/s and a round that waits for all, every upload was acknowledged within 131 s, with 17.7 MB on the link for 9.1 MB of uploads (one run).

| Option that was not built | Why |
|---|---|
| A longer idle timeout | It delays every failover, and 120 concurrent flows starve each other whatever the timeout |
| The node reports the received bytes in a ping's reply | A TLS record has 16 kB, which takes longer than the timeout at 1 kB/s a site |
| A fixed number of uploads | It slows a host on a fast link with a long round trip |

**Cost.** If the cluster itself takes over 4 s for each acknowledgement, a host sends only two uploads at a time. Separate processes behind one link share nothing.
