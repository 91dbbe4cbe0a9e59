# `consume --follow` never read added groups

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. After `topic alter --groups`, the new groups'
records were missing, without a message.

## Cause

The command listed the groups once.

## Fix

It asks for the topic every 2 s, and reads an added group from offset 0. Another topic ID ends it with an error.

## Tests

`TestConsumeFollowsAddedGroups`
