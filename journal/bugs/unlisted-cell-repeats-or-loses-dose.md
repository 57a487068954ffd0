# A pattern repeated or lost a dose of a cell without a host

## Status

Fixed.

## Found by

An independent model tester of client histories.

## Symptom

A host resigned for lack of a majority while gossip showed its replicas as alive. A wildcard session that resumed meanwhile got a completed QoS 2 dose
again at the heal, or never got a waiting one.

## Cause

No listing named the cell, so the pattern's checkpoint passed its events after 20 s.

## Fix

A replica that has last promised to itself, and does not host the cell, reports it as unhosted: in listings, and every 4 s. The pattern then reads the
cell, which holds its checkpoint.

## Cost

After a restart or a disk failure of a node, patterns also read the cells that it last hosted, every 4 s until it learns of their next hosts.

## Test

`checkpoint_does_not_pass_an_uncommitted_event_while_all_replicas_are_alive` in the scripted suite.
