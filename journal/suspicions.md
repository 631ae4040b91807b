# Suspicions, and what came of them

Reviews of 860ddf4 listed faults that they suspected from reading, or saw once and could not repeat. This file settles each.

## Old disks and joining

| suspected | outcome |
| --- | --- |

## Errors of the disk, backups and access

| suspected | outcome |
| --- | --- |

## Recoveries

| suspected | outcome |
| --- | --- |

## The store

| suspected | outcome |
| --- | --- |

## Memory and limits

| suspected | outcome |
| --- | --- |

## Answers

| suspected | outcome |
| --- | --- |

## The cluster

| suspected | outcome |
| --- | --- |
