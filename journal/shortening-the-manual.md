# Shortening the manual

## The problem

`docs/` had 415 kB and the changelog 44. Each fix had added its sentence where it happened to fit, so pages explained mechanisms that no user can see,
and one fact stood on up to three pages. The aim was about 250 kB, without denser sentences and without losing a promise.

## What was done

A sentence stayed if a user can see it or must act on it. The rest went one of three ways:

| what | where it went |
| --- | --- |
| exact rules that a developer needs: routing, the store's files and merges, the benchmark's grammar and checks, changing a format | READMEs beside the code, 55 kB in all |
| other commits' figures, and the working behind the sizes | [figures-of-0.2.0.md](figures-of-0.2.0.md) and [sizing.md](sizing.md), 18 kB |
| repetition, fixes that ask nothing of anyone, and rare cases that the error or `status` explains when they happen | deleted |

The result was about 285 kB, and a changelog of 23. So over half of the saving was moved, and not deleted. The promises and limits of `guarantees.md` were left word for word.

## What went wrong

The first cut lost or blurred some thirty promises, such as "a forged token counts as a failed login". They read like detail. Two checks found them, and are worth repeating after any such cut:
reading the pages against [the numbered promises](the-numbered-promises.md), and listing the names in backquotes that the old pages had and the new ones lack.

Running the pages' SQL on three nodes of 1 GiB found that the example of a continuous aggregate, which was kept for 25 years, claimed more replicas than they had room for.

## Why it is not 250

The contract, the reference and the tested examples (`guarantees`, `sql`, `reference`, `clients`, `known-issues`) are 88 kB by themselves. What is left elsewhere is mostly limits and the steps that get round them.
Those go when the product loses the limit.
