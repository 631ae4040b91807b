# Prices before planning

**None of this is in the product.** It is the commits 4b939d10, bf9b2823 and 02802a1f, which were taken out because [on 48 machines](a-day-and-ten-fleets.md#the-shedder-in-pairs) they refused four to seven times as many cheap panels.

## The problem

In a burst most panels are new. Each counted as 1.5 ms until it had been planned, so a node planned the fleet's panels only to refuse them, and refused turbines' at the door.

## The changes

- **A new statement costs what its *scope* usually does.** That is the set of its tables, and of the columns that it matches with something, as one pass over its text finds them. The usual price is a geometric mean, so one dear statement does not condemn its scope.
  A guess only ranks a statement under overload, and the real price replaces it. Pricing from the parsed query would be exact, but only simple queries are parsed in the node, and a join's scope is known only once its small side has run. That was not built.
- **A query that has been refused holds a place against dearer ones for about a second.** With scopes alone, half of the new wide panels were still admitted, whenever a place was free for a moment, while 21% of the turbines' were refused.
- **The places shrink with the share that is refused,** and no longer from 150 ms to 80 as an overload begins. A node that refuses one panel in fifty keeps nearly all of them.

## What they gained

This is `burst` on [the slice](cheap-panels-in-a-loss.md), with four minutes of history. Each row is one run on a busy host, and no checked answer was wrong. These runs kept their places for 150 ms throughout: **the shrinking is tested only in the model.**

| missed | all | turbines | sites | regions | the fleet | in the next 10 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| **300 to 900 a second, seed 506:** before | 29% | 11.4% | 20.5% | 55% | 66% | 0.1% |
| scopes alone; 0.4 cores stolen | 30% | 8.7% | 21.7% | 55% | 76% | 0.8% |
| scopes, places for 150 ms, and the refused holding theirs | 27% | **3.4%** | 15.7% | 57% | 87% | 2.1% |
| **400 to 1,200, seed 502:** before | 40% | 25% | 34% | 59% | 75% | 0% |
| scopes, places for 150 ms, and an overload as soon as the dear fill them; 0.3 cores stolen | 44% | 21% | 35% | 74% | 85% | 0.1% |

Two thirds of the wide panels that were refused now went at the door, where a fifth had. The price is that dear panels are refused for up to 2 s after a burst has ended.

**The bar of 1% is still missed.** By our estimate a new turbine's or site's panel takes 8 ms in all, half of it for planning. At 1,200 a second those alone are more than the slice has, and no order can mend that.
An overload is also still noticed only after the pools are full, so in a burst's first 2 s a turbine's panel waits 0.6 s. Noticing it at once, as in the last row, halved that, but would refuse panels after each election. It was not kept.

## A flood of which nothing was answered

On a busy host, the test of 10,000 queries at once then had all of them refused. Most were refused before they had a price, so their claims were the cheapest.
Those held every place, and each query that had stayed lost its own as soon as it was priced. A claim now counts only as far as queries of its cost are being answered, which those without a price never are.
A unit test of that flood went from 0 admitted to all 256 places. The figures above are from before this bound. The model's tests of overloads pass unchanged.

## The whole fleet, with and without

On seeds 81301 to 81303, 47a67726 had these changes and c9ab7c4f did not. They did not take turns. Neither refused a panel, so the rules may never have acted.
The p99 was 54, 41 and 49 ms against 50, 54 and 51, and in a loss 334, 102 and 161 against 219, 248 and 180. A region's in a loss was 582, 188 and 277 against 340, 886 and 304.
