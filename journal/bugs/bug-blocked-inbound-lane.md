# A firewall stopped backfill while its node counted as up

**Found by** a model that had not written the code, testing consensus.

**Symptom.** A node that accepted no new peer connections never caught up, and reads that were forwarded to it failed.

**Cause.** Both nodes dial the control lane, but a data lane is dialed only by a node that has a frame for it. Here that was the other node.

**Fix.** A node that cannot send on a data lane sends a link probe on the control lane, and names the data lane for the reply. The peer then
dials it. Release 0.3.0 answers such probes too.

**Rejected, by reasoning.** Dialing every lane at once would triple the connections of a large cluster.

**Cost.** The first frames are lost until the dial times out after 2 s.

**Test.** `TestPeerUsesALaneThatThisNodeCannotDial`.
