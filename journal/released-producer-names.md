# Releasing a revoked user's producer names

A device that replaced a revoked one could not use its producer name: the name stayed bound to the old user for good.

| Option | Outcome |
|---|---|
| Treat an owner that is no current user as revoked | Not built: a leader with an old catalog does not know a new user |
| Delete the user's producers in every group | Not built: an entry per group, and a scan of the evicted producers |
| List revoked owners, and remove one when its user is created again | Not built: an old catalog still lists that user |
| List them for good; a user who is created again gets another owner | Chosen: an old catalog can only refuse too much |

The first append of the new owner clears the remembered sequences, so none of its records is taken for a duplicate.
Kafka producer IDs are never issued twice, and keep the plain hash of the user name as their owner. The list is part of a
backup, and stops growing at 1,000,000. Users who were revoked before the upgrade was finalized are not in it: create and
revoke them again.
