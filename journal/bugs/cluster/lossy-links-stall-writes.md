# A leader whose links lose many packets stalls the others' writes

**Found by** a test of failover.

**How it shows.** With one packet in five lost, about every second fault stalls writes through sound nodes for over 2 s. Nothing is lost.

**Cause.** Most of its heartbeats are prompt, and the late ones teach its followers to be patient. So it is replaced late.

**What was tried.** Followers gave up sooner on a leader whose heartbeats came in a bunch after a gap. That halved the stalls without ending them, and could depose a leader that was only short of cores, so it was [taken out](../../failover.md).

**Fix.** A leader [times its links against its peers'](../../everyday-failures.md).

**Test.** `test_a_leader_whose_links_lose_one_packet_in_five_hands_its_leads_to_the_others`.
